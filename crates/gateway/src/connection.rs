//! The task that serves one client connection.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use celldb_postgres_wire::frontend::SYNC_MESSAGE;
use celldb_postgres_wire::{RequestScanner, backend};
use celldb_protocol::session::SessionId;
use celldb_sql_types::sql_error;

use crate::gateway::Gateway;
use crate::handshake::authenticate_client;
use crate::mailbox::Mailbox;
use crate::multiplexer::Delivery;
use crate::stream::{ClientStream, ConnectionEnd, SMALL_INPUT_BYTES};
use crate::throttle::RequestThrottle;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn serve_connection(
    gateway: Rc<Gateway>,
    mut stream: ClientStream,
    is_tls_required: bool,
) {
    let last_output = match run_session(&gateway, &mut stream, is_tls_required).await {
        Ok(fatal_error) => fatal_error,
        Err(ConnectionEnd::Closed) => return,
        Err(ConnectionEnd::Error(error)) => {
            tracing::debug!(%error, "closing a client connection");
            let state = error.state.to_string();
            metrics::counter!("celldb_gateway_connection_errors_total", "sqlstate" => state)
                .increment(1);
            backend::encode_fatal_error(&error).into()
        }
    };
    // Rarely used futures are boxed, so that they do not enlarge the task of an idle connection.
    Box::pin(stream.close(&last_output)).await;
}

/// Returns the encoded error with which the multiplexer ended the session.
async fn run_session(
    gateway: &Gateway,
    stream: &mut ClientStream,
    is_tls_required: bool,
) -> Result<Bytes, ConnectionEnd> {
    let handshake = authenticate_client(gateway, stream, is_tls_required);
    let mut client =
        Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake)).await.map_err(|_| {
            sql_error!(CONNECTION_FAILURE, "authentication took longer than {HANDSHAKE_TIMEOUT:?}")
        })??;
    let mut output = std::mem::take(&mut client.output);
    let (id, key, mailbox, throttle) = gateway.register_client(client)?;
    backend::write_backend_key(&mut output, key.process_id, key.secret);
    let mut connection = Connection { gateway, stream, id, mailbox, throttle };
    connection.stream.write_output(&output).await?;
    drop(output);
    connection.relay_requests().await
}

/// An authenticated connection. Dropping it closes the session.
struct Connection<'a> {
    gateway: &'a Gateway,
    stream: &'a mut ClientStream,
    id: SessionId,
    mailbox: Rc<Mailbox>,
    throttle: Rc<RequestThrottle>,
}

impl Connection<'_> {
    async fn relay_requests(&mut self) -> Result<Bytes, ConnectionEnd> {
        // The owner answers the first Sync with the session's parameters and ReadyForQuery.
        self.gateway.submit_request(self.id, Bytes::from_static(SYNC_MESSAGE));
        let mut is_busy = true;
        let mut scanner = RequestScanner::default();
        loop {
            // Errors about the input are raised only between requests, when no commit is in doubt.
            if !is_busy {
                is_busy = self.submit_next_request(&mut scanner).await?;
            }
            // Reading during a request notices a client that has gone away.
            let should_read = !is_busy || self.stream.get_input().len() < SMALL_INPUT_BYTES;
            let delivery = tokio::select! {
                biased;
                delivery = self.mailbox.receive() => delivery,
                result = self.stream.read_input(), if should_read => {
                    result?;
                    continue;
                }
            };
            match delivery {
                Delivery::Partial(data) => {
                    self.stream.write_output(&data).await?;
                    if self.mailbox.is_empty() {
                        self.gateway.update_multiplexer(|multiplexer| {
                            multiplexer.acknowledge_replies(self.id)
                        });
                    }
                }
                Delivery::Last(data) => {
                    self.throttle.wait_for_turn().await;
                    self.stream.release_taken_input();
                    self.stream.write_output(&data).await?;
                    is_busy = false;
                }
                Delivery::Fatal(error) => return Ok(error),
            }
        }
    }

    /// Returns whether the input held a request.
    async fn submit_next_request(
        &mut self,
        scanner: &mut RequestScanner,
    ) -> Result<bool, ConnectionEnd> {
        self.stream.check_input_budget()?;
        let Some(length) = scanner.take_request(self.stream.get_input())? else {
            return if scanner.is_terminated() { Err(ConnectionEnd::Closed) } else { Ok(false) };
        };
        self.throttle.wait_for_turn().await;
        if length > SMALL_INPUT_BYTES {
            Box::pin(self.gateway.wait_for_link_capacity(self.id)).await;
        }
        self.gateway.submit_request(self.id, self.stream.take_input(length));
        Ok(true)
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        self.gateway.unregister_client(self.id);
    }
}
