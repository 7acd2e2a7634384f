//! The web server of `celldb status --listen`.
//!
//! It is no part of the region, so the pages stay up when control or a zone is down.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_config::{Address, RegionConfig};
use celldb_control::get_status;
use celldb_control::status::RegionStatus;
use celldb_transport::{HttpResponse, answer_http_request, bind_listener, serve_connections};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::WATCH_INTERVAL;
use super::page::render_page;

const MAX_CONNECTIONS: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Requests read the latest status, so their number does not change the load on the nodes.
pub async fn serve_pages(config: &RegionConfig, address: &Address) -> anyhow::Result<()> {
    let listener = bind_listener(address)?;
    let status = Rc::new(RefCell::new(get_status(config).await?));
    let served_status = Rc::clone(&status);
    spawn_local(serve_connections(
        listener,
        Arc::new(Semaphore::new(MAX_CONNECTIONS)),
        move |socket| {
            let status = Rc::clone(&served_status);
            let answer =
                answer_http_request(socket, move |path| build_response(&status.borrow(), path));
            // A failed request concerns only its browser.
            async { drop(timeout(REQUEST_TIMEOUT, answer).await) }
        },
    ));
    eprintln!("serving http://{address}/");
    loop {
        sleep(WATCH_INTERVAL).await;
        status.replace(get_status(config).await?);
    }
}

/// `/NAME` is the page of the cell `NAME`, and `/` that of the first cell.
fn build_response(status: &RegionStatus, path: &str) -> HttpResponse {
    let name = path.trim_start_matches('/');
    let (status, body) = match status.cells.iter().find(|cell| name.is_empty() || cell.name == name)
    {
        Some(cell) => ("200 OK", render_page(status, cell)),
        None => ("404 Not Found", "no such cell\n".to_owned()),
    };
    HttpResponse { status, content_type: "text/html; charset=utf-8", body }
}
