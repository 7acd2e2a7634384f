//! The optional regional endpoint that connects clients to the cell of their database.
//!
//! The main thread serves the shared port: it reads a client's startup packet, looks the database
//! up in a table on the router's own disk, and hands the connection to that cell's thread. Each
//! cell's thread has its own connection limit, and optionally its own port, which shares no queue
//! with any other cell. The router asks nobody anything per connection, and never tries another cell.
//!
//! A router that belongs to one cell needs no table: it hands every client to that cell.

mod cell;
pub mod gateways;
mod pacer;
mod resources;
mod shared_port;
pub mod startup;
pub mod stream;
mod table;

use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use celldb_config::RegionConfig;
use celldb_protocol::routing::RouterMessage;
use celldb_transport::{Channel, ClientTls, Event, LoginThread, Network, bind_listener};

use crate::cell::CellProxy;
use crate::resources::{ConnectionLimits, leave_cell_cpus, spawn_on_cpus};
use crate::shared_port::SharedPort;
use crate::table::RoutingTable;

/// Runs the router named `node_name`. It must be called on a `LocalSet`.
pub async fn run(config: Arc<RegionConfig>, node_name: &str) -> anyhow::Result<()> {
    let router =
        config.find_router(node_name).with_context(|| format!("{node_name} is not a router"))?;
    for cell in router.cell_cpus.keys() {
        config.get_cell(cell).context("cell_cpus is invalid")?;
    }
    let network = Network::bind(&config, node_name)?;
    let listener = bind_listener(&router.client_address)?;
    let cell_names = config.cells.iter().map(|cell| cell.name.as_str());
    let table =
        router.cell.is_none().then(|| Rc::new(RoutingTable::load(&router.data_dir, cell_names)));
    let limits = ConnectionLimits::from_process_limit(config.list_router_cells(router).count());
    leave_cell_cpus(router).context("cell_cpus leaves no CPU for the shared port")?;
    let tls = ClientTls::load(&config.security, node_name)?;
    let cells = config.list_router_cells(router).map(|cell| {
        let cpus = router.cell_cpus.get(&cell.name).map_or(&[][..], Vec::as_slice);
        spawn_on_cpus(cpus, || CellProxy::start(&config, router, cell, &limits, tls.clone()))
            .with_context(|| format!("cannot use the CPUs {cpus:?} for {}", cell.name))?
    });
    let cells = cells.collect::<anyhow::Result<_>>()?;
    let shared_port = SharedPort::new(&config, tls, table.clone(), cells, limits.pending_count);
    if let Some(table) = table {
        tokio::task::spawn_local(receive_routes(network.clone(), table));
    }
    celldb_transport::watch_event_loop();
    shared_port.serve(listener, LoginThread::start()?).await;
    Ok(())
}

async fn receive_routes(network: Network, table: Rc<RoutingTable>) {
    let (sender, mut receiver) = network.open_channel(Channel::Control);
    loop {
        let (peer, cell) = match receiver.recv().await {
            Event::Message(peer, RouterMessage::GetVersion { cell }) => (peer, cell),
            Event::Message(peer, RouterMessage::Update { cell, routes }) => {
                if let Err(error) = table.update_routes(&cell, routes).await {
                    tracing::error!(cell, "cannot update the routing table: {error:#}");
                }
                (peer, cell)
            }
            Event::Message(_, RouterMessage::Version(_)) | Event::Disconnected(_) => continue,
        };
        sender.send(peer, &RouterMessage::Version(table.get_version(&cell)));
    }
}
