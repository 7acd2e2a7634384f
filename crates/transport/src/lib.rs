//! Framed, batched and authenticated connections between nodes.
//!
//! A node calls [`Network::bind`] once and opens each [`Channel`] on the thread that uses it. There
//! is one TCP connection per pair of nodes and channel, which carries both directions.
//!
//! # Delivery
//!
//! - Messages to one peer arrive in order and at most once.
//! - A message is never lost without an [`Event::Disconnected`] for its peer at the sender.
//! - From a connection failure until the sender has *received* that event, messages to the peer are
//!   dropped. So the event divides the messages exactly: earlier ones may be lost, and later ones
//!   start a new connection. The peer sees its own `Disconnected` between any two connections.
//!
//! The kernel detects a dead connection. A peer that is merely paused stays connected.
//!
//! All of this also holds while a [`LinkThread`] serves the sockets.

mod activity;
mod admin;
mod cell_digests;
mod channel;
mod client_socket;
mod client_tls;
mod config_file;
mod connection;
mod credentials;
mod endpoint;
mod gateway_monitor;
mod handshake;
mod health;
mod http;
mod inbox;
mod incarnation;
mod link;
mod link_thread;
mod log_writer;
mod login;
mod map_client;
mod map_subscription;
mod monitoring;
mod network;
mod page_importer;
mod process;
mod relay;
mod request;
mod resolver;
mod round_trip;
mod service_watchdog;
mod socket;
mod stream;
mod tls;
mod versions;

pub use activity::{ActivityMeter, publish_cpu_shares, record_handoff, record_takeover};
pub use cell_digests::can_dial_cell;
pub use channel::{Message, Receiver, Sender};
pub use client_socket::{configure_client_socket, limit_unsent_bytes, run_while_client_answers};
pub use client_tls::{ClientTls, TlsIdentity};
pub use config_file::{follow_config_file, get_latest_config};
pub use connection::MAX_MESSAGE_BYTES;
pub use credentials::{read_expiry_time, read_pem_file};
pub use endpoint::SOLE_NODE_ID;
pub use gateway_monitor::{GatewayMonitor, MonitoredGateway};
pub use health::{is_healthy, set_problem};
pub use http::{HttpResponse, answer_http_request};
pub use inbox::Event;
pub use incarnation::wait_for_restart_request;
pub use link_thread::LinkThread;
pub use log_writer::{LogWriter, close_log, flush_log};
pub use login::{LoginSlot, LoginThread};
pub use map_client::{MapClient, MapClientError};
pub use map_subscription::MapSubscription;
pub use monitoring::{read_counters, start_monitoring};
pub use network::{Channel, Network, NetworkError};
pub use page_importer::{ImportError, PageImporter};
pub use process::{monitor_device, read_resident_bytes, record_usage};
pub use request::RequestError;
pub use resolver::{load_host_cache, resolve_address};
pub use service_watchdog::{start_service_watchdog, watch_event_loop};
pub use socket::{ListenError, bind_listener, serve_connections};
pub use stream::{Stream, read_message, write_message};
pub use tls::{
    TlsContext, TlsError, create_provider, get_certificate_name, load_gateway_client_tls,
};
pub use versions::{MAX_VERSION_VARIABLE, get_newest_format_version};
