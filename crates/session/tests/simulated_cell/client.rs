//! A client that writes raw protocol messages and summarizes the answers as text.

use std::cell::RefCell;
use std::rc::Rc;

use celldb_gateway::multiplexer::Delivery;
use celldb_postgres_wire::backend::write_message;
use celldb_postgres_wire::{Frame, Reader, split_frame};
use celldb_protocol::credentials::Access;
use celldb_protocol::session::SessionId;
use celldb_sql_executor::testing::{LayoutRewriter, TableLayout};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::cell::{Gateway, SimulatedCell};
use crate::proxy::{ProxyHandle, ProxyInput};

thread_local! {
    static REWRITER: RefCell<LayoutRewriter> =
        RefCell::new(LayoutRewriter::new(TableLayout::from_environment(), Default::default()));
}

/// Gives `layout` to the tables that the test creates from now on, except those in `skipped_names`.
pub fn set_table_layout(layout: TableLayout, skipped_names: &[&str]) {
    REWRITER.set(LayoutRewriter::new(
        layout,
        skipped_names.iter().map(|&name| name.to_owned()).collect(),
    ));
}

fn rewrite_script(text: &str) -> String {
    REWRITER.with_borrow_mut(|rewriter| rewriter.rewrite_script(text))
}

/// Frontend messages that form one request.
#[derive(Clone, Default)]
pub struct Messages(pub Vec<u8>);

impl Messages {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn add_message(mut self, tag: u8, parts: &[&[u8]]) -> Self {
        write_message(&mut self.0, tag, |output| output.extend(parts.concat()));
        self
    }

    pub fn query(self, text: &str) -> Self {
        self.add_message(b'Q', &[rewrite_script(text).as_bytes(), b"\0"])
    }

    pub fn parse(self, name: &str, text: &str) -> Self {
        let text = rewrite_script(text);
        self.add_message(b'P', &[name.as_bytes(), b"\0", text.as_bytes(), b"\0\0\0"])
    }

    /// `format` applies to all parameters and results: 0 is text and 1 is binary.
    pub fn bind(self, portal: &str, statement: &str, format: u8, values: &[&[u8]]) -> Self {
        let formats = [0, 1, 0, format];
        let encode_value = |value: &&[u8]| [&(value.len() as u32).to_be_bytes(), *value].concat();
        let count = (values.len() as u16).to_be_bytes();
        let values: Vec<u8> = values.iter().flat_map(encode_value).collect();
        self.add_message(
            b'B',
            &[
                portal.as_bytes(),
                b"\0",
                statement.as_bytes(),
                b"\0",
                &formats,
                &count,
                &values,
                &formats,
            ],
        )
    }

    /// `kind` is `b'S'` or `b'P'`.
    pub fn describe(self, kind: u8, name: &str) -> Self {
        self.add_message(b'D', &[&[kind], name.as_bytes(), b"\0"])
    }

    pub fn execute(self, portal: &str, row_limit: u32) -> Self {
        self.add_message(b'E', &[portal.as_bytes(), b"\0", &row_limit.to_be_bytes()])
    }

    /// Binds the prepared `statement` to text values and executes it.
    pub fn run_prepared(self, statement: &str, values: &[&str]) -> Self {
        let values: Vec<_> = values.iter().map(|value| value.as_bytes()).collect();
        self.bind("", statement, 0, &values).execute("", 0)
    }

    /// Runs `text` as the unnamed statement.
    pub fn run(self, text: &str) -> Self {
        self.parse("", text).run_prepared("", &[])
    }

    pub fn sync(self) -> Self {
        self.add_message(b'S', &[])
    }

    pub fn flush(self) -> Self {
        self.add_message(b'H', &[])
    }

    pub fn copy_data(self, data: &[u8]) -> Self {
        self.add_message(b'd', &[data])
    }

    pub fn copy_done(self) -> Self {
        self.add_message(b'c', &[])
    }
}

pub struct Client {
    gateway: Rc<Gateway>,
    pub id: SessionId,
    deliveries: UnboundedReceiver<Delivery>,
    /// If present, it has the session, and `id` is not used.
    pub proxy: Option<ProxyHandle>,
    /// Every ParameterStatus so far, as `name=value`.
    pub parameters: Vec<String>,
    /// The content of every CopyData so far.
    pub copied_data: Vec<u8>,
}

impl Client {
    pub async fn connect(cell: &SimulatedCell, gateway_index: usize) -> Self {
        let mut client = Self::open(cell, gateway_index, &[]);
        assert_eq!(client.send(Messages::new().sync()).await, "idle");
        client
    }

    /// Returns a client that has not sent the request with which a connection starts.
    pub fn open(
        cell: &SimulatedCell,
        gateway_index: usize,
        startup_settings: &[(&str, &str)],
    ) -> Self {
        let gateway = Rc::clone(&cell.gateways[gateway_index]);
        let (id, deliveries) = gateway.open_session(startup_settings);
        Self {
            gateway,
            id,
            deliveries,
            proxy: None,
            parameters: Vec::new(),
            copied_data: Vec::new(),
        }
    }

    pub async fn connect_through_proxy(cell: &Rc<SimulatedCell>, gateway_index: usize) -> Self {
        Self::connect_user_through_proxy(cell, gateway_index, Access::ReadWrite).await
    }

    pub async fn connect_user_through_proxy(
        cell: &Rc<SimulatedCell>,
        gateway_index: usize,
        access: Access,
    ) -> Self {
        let mut client = Self::open(cell, gateway_index, &[]);
        client.gateway.update(|multiplexer| multiplexer.close_session(client.id));
        let (proxy, deliveries) = ProxyHandle::start(cell, gateway_index, access);
        (client.proxy, client.deliveries) = (Some(proxy), deliveries);
        assert_eq!(client.receive().await, "idle");
        client
    }

    pub async fn query(&mut self, text: &str) -> String {
        self.send(Messages::new().query(text)).await
    }

    pub async fn send(&mut self, messages: Messages) -> String {
        self.submit(messages);
        self.receive().await
    }

    /// Asserts the answer to each Query in turn.
    pub async fn check_queries(&mut self, steps: &[(&str, &str)]) {
        for (text, expected) in steps {
            assert_eq!(self.query(text).await, *expected, "answer to {text}");
        }
    }

    pub fn submit(&self, messages: Messages) {
        if let Some(proxy) = &self.proxy {
            return proxy.send(ProxyInput::Request(messages.0.into()));
        }
        self.gateway.update(|multiplexer| multiplexer.submit_request(self.id, messages.0.into()));
    }

    pub fn cancel(&self) {
        if let Some(proxy) = &self.proxy {
            return proxy.send(ProxyInput::Cancel);
        }
        self.gateway.update(|multiplexer| multiplexer.cancel_request(self.id));
    }

    /// The number of replies that have arrived and have not been read.
    pub fn count_unread_replies(&self) -> usize {
        self.deliveries.len()
    }

    /// Returns the messages up to the end of the request, separated by `"; "`.
    pub async fn receive(&mut self) -> String {
        let mut summaries = Vec::new();
        loop {
            let delivery = self.deliveries.recv().await.unwrap();
            let (Delivery::Partial(data)
            | Delivery::Last(data)
            | Delivery::Notification(data)
            | Delivery::Fatal(data)) = &delivery
            else {
                unreachable!("no database moves")
            };
            let mut data = &data[..];
            while !data.is_empty() {
                let frame = split_frame(data).unwrap().expect("a reply holds whole messages");
                summaries.extend(self.summarize_message(frame));
                data = &data[frame.get_encoded_length()..];
            }
            if !matches!(delivery, Delivery::Partial(_)) {
                return summaries.join("; ");
            }
            if self.deliveries.is_empty() {
                self.gateway.update(|multiplexer| multiplexer.acknowledge_replies(self.id));
            }
        }
    }

    fn summarize_message(&mut self, frame: Frame<'_>) -> Option<String> {
        let mut reader = Reader::new(frame.body);
        let summary = match frame.tag {
            b'C' => reader.read_string().unwrap().to_owned(),
            b'A' => format!(
                "notification {}",
                String::from_utf8_lossy(&frame.body[4..]).replace('\0', " ").trim_end()
            ),
            b'D' => format!("({})", summarize_list(&mut reader, summarize_value)),
            b'T' => format!("<{}>", summarize_list(&mut reader, summarize_column)),
            b't' => format!(
                "parameters {}",
                summarize_list(&mut reader, |reader| reader.read_i32().unwrap().to_string())
            ),
            b'E' | b'N' => {
                let fields: Vec<_> = (0..3).map(|_| &reader.read_string().unwrap()[1..]).collect();
                if fields[2].starts_with("XX") {
                    println!("internal error: {}", String::from_utf8_lossy(frame.body));
                }
                format!("{} {}", fields[0], fields[2])
            }
            b'S' => {
                self.parameters.push(format!(
                    "{}={}",
                    reader.read_string().unwrap(),
                    reader.read_string().unwrap()
                ));
                return None;
            }
            b'd' => {
                self.copied_data.extend(frame.body);
                return None;
            }
            tag => match (tag, frame.body) {
                (b'Z', b"I") => "idle",
                (b'Z', b"T") => "open",
                (b'Z', b"E") => "failed",
                (b'1', _) => "parsed",
                (b'2', _) => "bound",
                (b'3', _) => "closed",
                (b'n', _) => "no data",
                (b's', _) => "suspended",
                (b'I', _) => "empty",
                (b'G', _) => "copy in",
                (b'H', _) => "copy out",
                (b'c', _) => "copy done",
                _ => panic!("unexpected message {frame:?}"),
            }
            .to_owned(),
        };
        Some(summary)
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.gateway.update(|multiplexer| multiplexer.close_session(self.id));
    }
}

fn summarize_list(
    reader: &mut Reader<'_>,
    summarize_item: impl Fn(&mut Reader<'_>) -> String,
) -> String {
    (0..reader.read_u16().unwrap()).map(|_| summarize_item(reader)).collect::<Vec<_>>().join(",")
}

fn summarize_value(reader: &mut Reader<'_>) -> String {
    match reader.read_value().unwrap() {
        None => "NULL".to_owned(),
        Some(bytes) if bytes.len() > 100 => format!("{} bytes", bytes.len()),
        Some(bytes) => bytes.escape_ascii().to_string(),
    }
}

fn summarize_column(reader: &mut Reader<'_>) -> String {
    let name = reader.read_string().unwrap().to_owned();
    let is_binary = reader.read_bytes(18).unwrap()[17] == 1;
    if is_binary { format!("{name} binary") } else { name }
}
