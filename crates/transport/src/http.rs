//! A minimal HTTP server: one `GET` request per connection.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const MAX_REQUEST_BYTES: u64 = 8 << 10;
const MAX_HEADER_COUNT: usize = 64;

pub struct HttpResponse {
    /// The code and its reason phrase.
    pub status: &'static str,
    pub content_type: &'static str,
    pub body: String,
}

/// Reads one request, and writes the response that `respond` returns for its path.
pub async fn answer_http_request(
    mut socket: TcpStream,
    respond: impl FnOnce(&str) -> HttpResponse,
) -> io::Result<()> {
    let HttpResponse { status, content_type, body } =
        respond(&read_request_path(&mut socket).await?);
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(response.as_bytes()).await
}

async fn read_request_path(socket: &mut TcpStream) -> io::Result<String> {
    let (mut reader, mut input) = (socket.take(MAX_REQUEST_BYTES), Vec::new());
    while reader.read_buf(&mut input).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&input).map_err(io::Error::other)?.is_complete() {
            return Ok(request.path.unwrap_or_default().to_owned());
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}
