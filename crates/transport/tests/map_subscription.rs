use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use celldb_config::{LocalLayout, PortReservation};
use celldb_protocol::admin::AdminMessage;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::{CellIncarnation, CellMap};
use celldb_transport::{Channel, Event, MapSubscription, Network};
use tokio::task::{LocalSet, spawn_local};

#[test]
fn second_subscription_of_a_network_waits_for_its_own_map() {
    let layout = LocalLayout::default();
    let ports = PortReservation::reserve(layout.get_port_count()).unwrap();
    let config = layout.build_config(Path::new("unused"), ports.get_base_port());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let cell = &config.cells[0];
        let server = Network::bind(&config, &cell.list_nodes(Role::Log).next().unwrap().name);
        let server = server.unwrap();
        server.set_cell_incarnation(CellIncarnation(1));
        let (sender, mut receiver) = server.open_channel::<MapMessage>(Channel::Map);
        spawn_local(async move {
            let map = Arc::new(CellMap { version: 7, ..CellMap::default() });
            loop {
                if let Event::Message(peer, _) = receiver.recv().await {
                    sender.send(peer, &MapMessage::Map(Arc::clone(&map)));
                }
            }
        });
        let client = Network::connect(&config, &cell.name).unwrap();
        for _ in 0..2 {
            let subscription = MapSubscription::start(&client).unwrap();
            subscription.wait_for_version(7).await;
            assert_eq!(subscription.get_map().map(|map| map.version), Some(7));
        }
    });
}

#[test]
fn node_confirms_its_newest_map_after_another_subscription_got_an_older_one() {
    let layout = LocalLayout::default();
    let ports = PortReservation::reserve(layout.get_port_count()).unwrap();
    let config = layout.build_config(Path::new("unused"), ports.get_base_port());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let cell = &config.cells[0];
        let [log_node, compute_node] =
            [Role::Log, Role::Compute].map(|role| cell.list_nodes(role).next().unwrap());
        let [server, compute] = [log_node, compute_node].map(|node| {
            let network = Network::bind(&config, &node.name).unwrap();
            network.set_cell_incarnation(CellIncarnation(1));
            network
        });
        let (sender, mut receiver) = server.open_channel::<MapMessage>(Channel::Map);
        spawn_local(async move {
            loop {
                if let Event::Message(peer, request) = receiver.recv().await {
                    let version = if matches!(request, MapMessage::GetMap { .. }) { 2 } else { 1 };
                    let map = Arc::new(CellMap { version, ..CellMap::default() });
                    sender.send(peer, &MapMessage::Map(map));
                }
            }
        });
        let newer = MapSubscription::start(&compute).unwrap();
        newer.wait_for_version(2).await;
        let older = MapSubscription::start_verified(&compute).unwrap();
        older.wait_for_version(1).await;

        let client = Network::connect(&config, &cell.name).unwrap();
        let request = AdminMessage::SyncMap { version: 2 };
        let timeout = Duration::from_secs(30);
        let reply = client.send_request(compute_node.id, Channel::Admin, &request, timeout).await;
        assert!(matches!(reply, Ok(AdminMessage::MapSynced { version: 2 })), "{reply:?}");
    });
}
