//! An S3 server on loopback that keeps its objects in memory, and can deny or hold requests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use celldb_archive::Timestamp;
use celldb_config::{ArchiveLocation, CellSettings, PortReservation};
use celldb_event_loop::spawn_event_loop;
use celldb_launcher::{LaunchOptions, LocalLayout};
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::harness::TestRegion;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Serve,
    Deny,
    /// Status 404, as from a proxy that has lost its route.
    Misroute,
    /// The request is served as if it had no `If-None-Match`.
    IgnoreCondition,
    /// The request is served after this time, unless its client has given up.
    Delay(Duration),
    /// The request waits until a later rule has another verdict.
    Hold,
}

#[derive(Clone, Debug)]
pub struct Operation {
    pub method: Method,
    /// The prefix, for a listing.
    pub key: String,
    /// The size of the request's body, and once it is served, also that of the response's.
    pub byte_count: usize,
}

type Rule = Box<dyn Fn(&Operation) -> Verdict + Send + Sync>;

pub struct MockS3 {
    objects: Mutex<BTreeMap<String, (Bytes, SystemTime)>>,
    rule: watch::Sender<Rule>,
    served_operations: Mutex<Vec<Operation>>,
    _port: PortReservation,
}

impl MockS3 {
    /// Starts a server, and a region with one cell that archives to it.
    pub async fn start_region(
        edit_settings: impl Fn(&mut CellSettings),
    ) -> (TestRegion, Arc<Self>) {
        Self::start_cells(1, edit_settings).await
    }

    /// The keys of each cell begin with its name.
    pub async fn start_cells(
        cell_count: u16,
        edit_settings: impl Fn(&mut CellSettings),
    ) -> (TestRegion, Arc<Self>) {
        Self::start_with_layout(cell_count, |_| {}, edit_settings).await
    }

    pub async fn start_with_layout(
        cell_count: u16,
        edit_layout: impl FnOnce(&mut LocalLayout),
        edit_settings: impl Fn(&mut CellSettings),
    ) -> (TestRegion, Arc<Self>) {
        // The closed connections of concurrent tests can occupy every ephemeral port.
        let port = PortReservation::reserve(1).unwrap();
        let listener = std::net::TcpListener::bind(("127.0.0.1", port.get_base_port())).unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let server = Arc::new(Self {
            objects: Mutex::default(),
            rule: watch::Sender::new(Box::new(|_| Verdict::Serve)),
            served_operations: Mutex::default(),
            _port: port,
        });
        let handle = Arc::clone(&server);
        spawn_event_loop("mock-s3", async move || server.accept_connections(listener).await)
            .unwrap();
        let environment = [
            ("AWS_ENDPOINT", endpoint.as_str()),
            ("AWS_ENDPOINT_URL", &endpoint),
            ("AWS_ENDPOINT_URL_S3", &endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", "test"),
            ("AWS_SECRET_ACCESS_KEY", "test"),
            ("NO_PROXY", "127.0.0.1"),
        ];
        let environment = environment.map(|(name, value)| (name.into(), value.into())).into();
        let edit_options = |options: &mut LaunchOptions| {
            options.environment = environment;
            edit_layout(&mut options.layout);
        };
        let region = TestRegion::start_with_options(cell_count, edit_options, |config, _| {
            for cell in &mut config.cells {
                cell.archive = Some(ArchiveLocation::S3(format!("s3://bucket/{}", cell.name)));
                cell.settings.archive_interval_ms = 100;
                edit_settings(&mut cell.settings);
            }
        });
        (region.await, handle)
    }

    pub fn set_rule(&self, rule: impl Fn(&Operation) -> Verdict + Send + Sync + 'static) {
        drop(self.rule.send_replace(Box::new(rule)));
    }

    /// Returns the operations that were served since the last call.
    pub fn take_operations(&self) -> Vec<Operation> {
        std::mem::take(&mut self.served_operations.lock().unwrap())
    }

    pub fn has_objects(&self, directory: &str) -> bool {
        !self.list_keys(directory).is_empty()
    }

    pub fn list_keys(&self, directory: &str) -> Vec<String> {
        let objects = self.objects.lock().unwrap();
        objects.keys().filter(|key| key.contains(&format!("/{directory}/"))).cloned().collect()
    }

    pub fn delete_all_objects(&self) {
        self.objects.lock().unwrap().clear();
    }

    async fn accept_connections(self: Arc<Self>, listener: std::net::TcpListener) {
        listener.set_nonblocking(true).unwrap();
        let listener = TcpListener::from_std(listener).unwrap();
        while let Ok((stream, _)) = listener.accept().await {
            let server = Arc::clone(&self);
            let service = service_fn(move |request| Arc::clone(&server).handle_request(request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    }

    async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> hyper::Result<Response<Full<Bytes>>> {
        let (header, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let query = form_urlencoded::parse(header.uri.query().unwrap_or_default().as_bytes());
        let query: BTreeMap<_, _> = query.into_owned().collect();
        let key = header.uri.path().trim_start_matches("/bucket").trim_start_matches('/');
        let key = query.get("prefix").map_or(key, String::as_str);
        let mut operation =
            Operation { method: header.method.clone(), key: key.into(), byte_count: body.len() };
        let fail = |status| Ok(Response::builder().status(status).body(Full::default()).unwrap());
        let mut must_be_new = header.headers.contains_key("if-none-match");
        match self.wait_for_verdict(&operation).await {
            Verdict::IgnoreCondition => must_be_new = false,
            Verdict::Deny => return fail(403),
            Verdict::Misroute => return fail(404),
            Verdict::Delay(delay) => tokio::time::sleep(delay).await,
            Verdict::Serve | Verdict::Hold => {}
        }

        let (status, content) = match header.method {
            Method::GET if query.contains_key("list-type") => (200, self.list_objects(key, &query)),
            Method::PUT => self.put_object(key, body, must_be_new),
            Method::POST => (200, self.delete_objects(str::from_utf8(&body).unwrap())),
            _ => match self.objects.lock().unwrap().get(key) {
                Some((content, _)) => (200, content.clone()),
                None => (404, Bytes::new()),
            },
        };
        operation.byte_count += content.len();
        self.served_operations.lock().unwrap().push(operation);
        let response = Response::builder().status(status).header("etag", "\"0\"");
        let response = response.header("last-modified", httpdate::fmt_http_date(SystemTime::now()));
        Ok(response.body(content.into()).unwrap())
    }

    async fn wait_for_verdict(&self, operation: &Operation) -> Verdict {
        let mut rules = self.rule.subscribe();
        rules.wait_for(|rule| rule(operation) != Verdict::Hold).await.unwrap()(operation)
    }

    fn put_object(&self, key: &str, content: Bytes, must_be_new: bool) -> (u16, Bytes) {
        let mut objects = self.objects.lock().unwrap();
        if must_be_new && objects.contains_key(key) {
            return (412, Bytes::new());
        }
        objects.insert(key.into(), (content, SystemTime::now()));
        (200, Bytes::new())
    }

    fn list_objects(&self, prefix: &str, query: &BTreeMap<String, String>) -> Bytes {
        let mut entries = BTreeSet::new();
        for (key, (content, time)) in self.objects.lock().unwrap().iter() {
            let Some(name) = key.strip_prefix(prefix) else { continue };
            if let Some((name, _)) =
                name.split_once('/').filter(|_| query.contains_key("delimiter"))
            {
                let entry = format!("<Prefix>{prefix}{name}/</Prefix>");
                entries.insert(format!("<CommonPrefixes>{entry}</CommonPrefixes>"));
            } else if Some(key) > query.get("start-after") {
                let (size, time) = (content.len(), Timestamp::try_from(*time).unwrap());
                entries.insert(format!(
                    "<Contents><Key>{key}</Key><Size>{size}</Size>\
                     <LastModified>{time}</LastModified></Contents>"
                ));
            }
        }
        format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries)).into()
    }

    fn delete_objects(&self, request: &str) -> Bytes {
        let mut entries = String::new();
        for (key, _) in request.split("<Key>").filter_map(|text| text.split_once("</Key>")) {
            self.objects.lock().unwrap().remove(key);
            entries += &format!("<Deleted><Key>{key}</Key></Deleted>");
        }
        format!("<DeleteResult>{entries}</DeleteResult>").into()
    }
}

impl Operation {
    /// Returns whether the operation has `method`, and concerns `directory` of a history.
    pub fn is_match(&self, method: Method, directory: &str) -> bool {
        self.method == method && self.key.contains(&format!("/{directory}/"))
    }
}
