//! Connection start-up and authentication.

use std::io;

use postgres_protocol::authentication::{md5_hash, sasl};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::connection::Stream;
use super::tls::start_tls;
use super::{BEGIN, COMMIT, ClientOptions, Connection, DatabaseUrl, QueryError};

/// Connects to `address`, authenticates, and prepares the statements of `options`.
pub(super) async fn open_connection(
    address: &str,
    url: &DatabaseUrl,
    options: &ClientOptions,
) -> Result<Connection, QueryError> {
    // A frozen process still completes TCP handshakes, so the timeout covers its first response.
    let first_exchange = async {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let stream: Box<dyn Stream> = match &url.tls_connector {
            Some(connector) => Box::new(start_tls(stream, address, connector).await?),
            None => Box::new(stream),
        };
        let mut connection = Connection::new(stream, options.response_timeout);
        let identity = [("user", url.user.as_str()), ("database", url.database.as_str())];
        let keepalive_ms = options.get_keepalive_interval().as_millis().to_string();
        // A URL without the parameter may name a pooler, which refuses settings that it does not know.
        let keepalive =
            url.tcp_user_timeout.map(|_| ("celldb.keepalive_ms", keepalive_ms.as_str()));
        let parameters =
            identity.into_iter().chain(keepalive).chain(options.settings.iter().copied());
        frontend::startup_message(parameters, &mut connection.output)?;
        let request = connection.receive().await?;
        Ok::<_, QueryError>((connection, request))
    };
    let (mut connection, request) = timeout(options.connect_timeout, first_exchange)
        .await
        .map_err(|_| QueryError::Timeout)??;
    authenticate(&mut connection, request, url).await?;
    connection.exchange(|_| Ok(())).await?;
    for statement in [BEGIN, COMMIT].iter().chain(options.statements) {
        connection.queue_parse(statement.name, statement.sql)?;
    }
    connection.sync().await?;
    Ok(connection)
}

/// Answers authentication requests, starting with `request`, until the server accepts.
async fn authenticate(
    connection: &mut Connection,
    mut request: Message,
    url: &DatabaseUrl,
) -> Result<(), QueryError> {
    let mut scram = sasl::ScramSha256::new(&url.password, sasl::ChannelBinding::unsupported());
    loop {
        let output = &mut connection.output;
        match request {
            Message::AuthenticationOk => return Ok(()),
            Message::AuthenticationCleartextPassword => {
                frontend::password_message(&url.password, output)?;
            }
            Message::AuthenticationMd5Password(body) => {
                let hash = md5_hash(url.user.as_bytes(), &url.password, body.salt());
                frontend::password_message(hash.as_bytes(), output)?;
            }
            Message::AuthenticationSasl(_) => {
                frontend::sasl_initial_response(sasl::SCRAM_SHA_256, scram.message(), output)?;
            }
            Message::AuthenticationSaslContinue(body) => {
                // Key derivation takes about 1 ms, which would delay this thread's other requests.
                let derive = move || scram.update(body.data()).map(|()| scram);
                scram = tokio::task::spawn_blocking(derive).await.map_err(io::Error::other)??;
                frontend::sasl_response(scram.message(), output)?;
            }
            Message::AuthenticationSaslFinal(body) => scram.finish(body.data())?,
            Message::ErrorResponse(body) => return Err(QueryError::from_response(&body)),
            _ => return Err(QueryError::Setup("unsupported authentication request".into())),
        }
        request = connection.receive().await?;
    }
}
