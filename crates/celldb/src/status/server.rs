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
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::WATCH_INTERVAL;
use super::page::render_page;

const MAX_CONNECTIONS: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Each cell's name and page.
type Pages = Vec<(String, String)>;

struct Site {
    token: String,
    pages_with_names: Pages,
    /// For requests without the token. Like `/metrics`, they name no database.
    public_pages: Pages,
}

/// Requests read the latest status, so their number does not change the load on the nodes.
pub async fn serve_pages(config: &RegionConfig, address: &Address) -> anyhow::Result<()> {
    let listener = bind_listener(address)?;
    let token = String::from_utf8(config.control.secret.derive("status page").as_bytes().to_vec())?;
    let site = Rc::new(RefCell::new(Site::new(get_status(config).await?, &token)));
    let served_site = Rc::clone(&site);
    spawn_local(serve_connections(
        listener,
        Arc::new(Semaphore::new(MAX_CONNECTIONS)),
        move |socket| {
            let site = Rc::clone(&served_site);
            let answer =
                answer_http_request(socket, move |path| site.borrow().build_response(path));
            // A failed request concerns only its browser.
            async { drop(timeout(REQUEST_TIMEOUT, answer).await) }
        },
    ));
    eprintln!("serving http://{address}/, and with database names http://{address}/?token={token}");
    loop {
        sleep(WATCH_INTERVAL).await;
        site.replace(Site::new(get_status(config).await?, &token));
    }
}

impl Site {
    fn new(mut status: RegionStatus, token: &str) -> Self {
        let render_pages = |status: &RegionStatus, query: &str| {
            status
                .cells
                .iter()
                .map(|cell| (cell.name.clone(), render_page(status, cell, query)))
                .collect()
        };
        let pages_with_names = render_pages(&status, &format!("?token={token}"));
        hide_database_names(&mut status);
        Self { token: token.to_owned(), pages_with_names, public_pages: render_pages(&status, "") }
    }

    /// `/NAME` is the page of the cell `NAME`, and `/` that of the first cell.
    fn build_response(&self, path: &str) -> HttpResponse {
        let (path, query) = path.split_once('?').unwrap_or((path, ""));
        // The time of a comparison of digests reveals nothing about the token.
        let is_token = |token| Sha256::digest(token) == Sha256::digest(&self.token);
        let has_token = query.strip_prefix("token=").is_some_and(is_token);
        let pages = if has_token { &self.pages_with_names } else { &self.public_pages };
        let name = path.trim_start_matches('/');
        let (status, body) = match pages.iter().find(|(cell, _)| name.is_empty() || cell == name) {
            Some((_, page)) => ("200 OK", page.clone()),
            None => ("404 Not Found", "no such cell\n".to_owned()),
        };
        HttpResponse { status, content_type: "text/html; charset=utf-8", body }
    }
}

/// The description of a node's problem may name a database too.
fn hide_database_names(status: &mut RegionStatus) {
    let names = status.cells.iter_mut().flat_map(|cell| {
        let busy_names = cell.busiest_databases.iter_mut().map(|database| &mut database.name);
        let aborted_moves = cell.aborted_group_moves.iter_mut();
        busy_names
            .chain(cell.quarantined_databases.iter_mut().map(|database| &mut database.name))
            .chain(aborted_moves.flat_map(|aborted| [&mut aborted.name, &mut aborted.reason]))
    });
    for text in names.chain(status.nodes.iter_mut().flat_map(|node| &mut node.problems)) {
        *text = "(needs the token)".to_owned();
    }
}
