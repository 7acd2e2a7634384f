//! The client port, which is closed while the gateway is isolated.
//!
//! A refused TCP connection is the only refusal on which every driver tries its next host.

use std::net::TcpListener;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_config::Address;
use celldb_transport::{
    ListenError, bind_listener, configure_client_socket, run_while_client_answers,
};
use tokio::sync::Semaphore;

use crate::connection::serve_connection;
use crate::gateway::Gateway;
use crate::stream::ClientStream;

const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct ClientPort {
    address: Address,
    listener: TcpListener,
}

impl ClientPort {
    pub fn bind(address: &Address) -> Result<Self, ListenError> {
        let listener = bind_listener(address)?;
        // The port is opened again by its IP address, which needs no name server (I13).
        let local_address = listener
            .local_addr()
            .map_err(|error| ListenError { address: address.clone(), error })?;
        Ok(Self {
            address: Address { host: local_address.ip().to_string(), port: address.port },
            listener,
        })
    }

    pub async fn serve_clients(
        self,
        gateway: Rc<Gateway>,
        socket_limit: usize,
        is_tls_required: bool,
    ) {
        let Self { address, mut listener } = self;
        let permits = Arc::new(Semaphore::new(socket_limit));
        let mut isolation = gateway.is_isolated.subscribe();
        loop {
            tracing::info!(%address, "accepting clients");
            let clients = gateway.login_thread.serve_clients(
                listener,
                Arc::clone(&permits),
                |socket, slot| {
                    configure_client_socket(&socket);
                    let (descriptor, peer_address) = (socket.as_raw_fd(), socket.peer_addr().ok());
                    let mut stream = ClientStream::new(socket);
                    stream.peer_address = peer_address;
                    run_while_client_answers(
                        descriptor,
                        serve_connection(Rc::clone(&gateway), stream, slot, is_tls_required),
                    )
                },
            );
            tokio::select! {
                () = clients => return,
                _ = isolation.wait_for(|is_isolated| *is_isolated) => {}
            }
            tracing::warn!(%address, "refusing clients, because no group is reachable or the gateway is stopping");
            isolation.wait_for(|is_isolated| !is_isolated).await.ok();
            listener = loop {
                match bind_listener(&address) {
                    Ok(listener) => break listener,
                    Err(error) => tracing::error!("{error}"),
                }
                tokio::time::sleep(BIND_RETRY_INTERVAL).await;
            };
        }
    }
}
