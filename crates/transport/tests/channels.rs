use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use celldb_config::{LocalLayout, PortReservation, RegionConfig, Secret};
use celldb_protocol::{CellIncarnation, FormatVersion, NodeId};
use celldb_transport::{
    Channel, Event, LinkThread, Message, Network, Receiver, Sender, get_certificate_name,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{LocalSet, yield_now};
use tokio::time::{Instant, sleep, timeout};

const FIRST: NodeId = NodeId(1);
const SECOND: NodeId = NodeId(2);
const POLL_PERIOD: Duration = Duration::from_micros(250);

struct Node<M: Message> {
    sender: Sender<M>,
    receiver: Receiver<M>,
    _network: Network,
}

impl<M: Message> Node<M> {
    fn start(config: &RegionConfig, id: NodeId) -> Self {
        Self::start_on(config, id, Channel::Log)
    }

    fn start_on(config: &RegionConfig, id: NodeId, channel: Channel) -> Self {
        let network = Network::bind(config, &config.cells[0].find_node(id).unwrap().name).unwrap();
        network.set_cell_incarnation(CellIncarnation(1));
        let (sender, receiver) = network.open_channel(channel);
        Self { sender, receiver, _network: network }
    }
}

fn run_test(test: impl AsyncFnOnce(RegionConfig)) {
    let layout = LocalLayout::default();
    let ports = PortReservation::reserve(layout.get_port_count()).unwrap();
    let config = layout.build_config(Path::new("unused"), ports.get_base_port());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let test = async { timeout(Duration::from_secs(60), test(config)).await };
    LocalSet::new().block_on(&runtime, test).expect("the test timed out");
}

/// Runs `test` with the sockets on the event loop, and again with them on a link thread.
fn run_test_on_both_threads(test: impl AsyncFn(RegionConfig)) {
    run_test(&test);
    run_test(async |config| {
        let thread = LinkThread::start().unwrap();
        thread.set_poll_period(Some(POLL_PERIOD));
        test(config).await;
    });
}

/// Gives both nodes one self-signed certificate in `directory`.
fn enable_tls(config: &mut RegionConfig, directory: &Path) {
    let names = [FIRST, SECOND].map(|id| config.cells[0].find_node(id).unwrap().name.clone());
    let subjects = names.each_ref().map(|name| get_certificate_name(name));
    let identity = rcgen::generate_simple_self_signed(subjects).unwrap();
    config.security.tls_dir = Some(directory.to_owned());
    for name in names {
        let files = config.security.get_tls_files(&name).unwrap();
        std::fs::write(files.ca_certificate, identity.cert.pem()).unwrap();
        std::fs::write(files.certificate, identity.cert.pem()).unwrap();
        std::fs::write(files.key, identity.signing_key.serialize_pem()).unwrap();
    }
}

#[test]
fn link_thread_writes_while_the_event_loop_is_blocked() {
    run_test(async |config| {
        let thread = LinkThread::start().unwrap();
        let first = Node::<Bytes>::start(&config, FIRST);
        let mut second = Node::<Bytes>::start(&config, SECOND);
        first.sender.send(SECOND, &Bytes::new());
        second.receiver.recv().await;
        thread.set_poll_period(Some(POLL_PERIOD));
        yield_now().await;

        // No socket buffer holds this message.
        let message = Bytes::from(vec![7; 48 << 20]);
        first.sender.send(SECOND, &message);
        yield_now().await;
        let deadline = Instant::now() + Duration::from_secs(50);
        while first.sender.get_queued_bytes(SECOND) > 0 {
            assert!(Instant::now() < deadline, "the message was not written");
            std::thread::sleep(POLL_PERIOD);
        }
        assert!(second.receiver.recv().await == Event::Message(FIRST, message));
    });
}

#[test]
fn delivers_in_order_while_connections_change_threads() {
    let create_message = |number: usize| {
        let length = [0, 100, 9000, 70_000, 3, 1 << 20, 17][number % 7];
        (number, Bytes::from(vec![number as u8; length]))
    };
    for has_tls in [false, true] {
        run_test(async |mut config| {
            let directory = tempfile::tempdir().unwrap();
            if has_tls {
                enable_tls(&mut config, directory.path());
            }
            let thread = LinkThread::start().unwrap();
            let (mut first, mut second) =
                (Node::start(&config, FIRST), Node::start(&config, SECOND));
            // This many messages are in flight in each direction.
            let (window, message_count) = (40, 400);
            for number in 0..message_count + window {
                if number < message_count {
                    first.sender.send(SECOND, &create_message(number));
                    second.sender.send(FIRST, &create_message(number));
                }
                thread.set_poll_period((number % 5 < 3).then_some(POLL_PERIOD));
                yield_now().await;
                if let Some(expected) = number.checked_sub(window).map(create_message) {
                    assert!(
                        second.receiver.recv().await == Event::Message(FIRST, expected.clone())
                    );
                    assert!(first.receiver.recv().await == Event::Message(SECOND, expected));
                }
            }
            assert_eq!(first.sender.get_queued_bytes(SECOND), 0);
        });
    }
}

#[test]
fn delivers_in_order_when_both_nodes_dial_at_once() {
    run_test_on_both_threads(async |config| {
        let mut first = Node::<u32>::start(&config, FIRST);
        let mut second = Node::<u32>::start(&config, SECOND);
        for number in 0..50_000 {
            first.sender.send(SECOND, &number);
            second.sender.send(FIRST, &number);
        }
        for number in 0..50_000 {
            assert_eq!(second.receiver.recv().await, Event::Message(FIRST, number));
            assert_eq!(first.receiver.recv().await, Event::Message(SECOND, number));
        }
        assert_eq!(first.sender.get_queued_bytes(SECOND), 0);
    });
}

#[test]
fn delivers_messages_larger_than_every_buffer() {
    run_test_on_both_threads(async |config| {
        let first = Node::<Bytes>::start(&config, FIRST);
        let mut second = Node::<Bytes>::start(&config, SECOND);
        let messages = [0, 20 << 20, 1, 70_000, 3 << 20]
            .map(|length: usize| (0..length).map(|index| (index % 251) as u8).collect::<Bytes>());
        messages.iter().for_each(|message| first.sender.send(SECOND, message));
        for message in messages {
            assert!(second.receiver.recv().await == Event::Message(FIRST, message));
        }
    });
}

#[test]
fn drops_messages_until_disconnect_is_received() {
    run_test_on_both_threads(async |config| {
        let mut first = Node::<u32>::start(&config, FIRST);
        first.sender.send(SECOND, &1);
        assert_eq!(first.receiver.recv().await, Event::Disconnected(SECOND));

        let mut second = Node::<u32>::start(&config, SECOND);
        first.sender.send(SECOND, &2);
        assert_eq!(second.receiver.recv().await, Event::Message(FIRST, 2));

        first.sender.reset(SECOND);
        first.sender.send(SECOND, &3);
        assert_eq!(first.receiver.recv().await, Event::Disconnected(SECOND));
        first.sender.send(SECOND, &4);
        assert_eq!(second.receiver.recv().await, Event::Disconnected(FIRST));
        assert_eq!(second.receiver.recv().await, Event::Message(FIRST, 4));
    });
}

#[test]
fn resets_connection_when_queue_overflows() {
    run_test_on_both_threads(async |config| {
        let mut first = Node::<Bytes>::start(&config, FIRST);
        let _second = Node::<Bytes>::start(&config, SECOND);
        let message = Bytes::from(vec![0; 1 << 20]);
        (0..200).for_each(|_| first.sender.send(SECOND, &message));
        assert_eq!(first.sender.get_queued_bytes(SECOND), 0);
        assert_eq!(first.receiver.try_recv(), Some(Event::Disconnected(SECOND)));
        assert_eq!(first.receiver.try_recv(), None);
    });
}

#[test]
fn answers_client_under_temporary_identifier() {
    run_test_on_both_threads(async |config| {
        let mut node = Node::<u32>::start(&config, FIRST);
        let (sender, mut receiver) =
            Network::connect(&config, "cell1").unwrap().open_client_channel::<u32>(Channel::Log);
        sender.send(FIRST, &1);
        let Event::Message(client, 1) = node.receiver.recv().await else { panic!() };
        node.sender.send(client, &2);
        assert_eq!(receiver.recv().await, Event::Message(FIRST, 2));

        drop(receiver);
        assert_eq!(node.receiver.recv().await, Event::Disconnected(client));
        node.sender.send(client, &3);
        assert_eq!(node.sender.get_queued_bytes(client), 0);
    });
}

#[test]
fn refuses_other_cell_other_secret_and_other_node() {
    type Edit = fn(&mut RegionConfig);
    let cases: [(Edit, NodeId, &str); 3] = [
        (
            |config| config.cells[0].name = "cell2".to_owned(),
            FIRST,
            "the address belongs to node 1 of cell cell1, not to node 1 of cell cell2",
        ),
        (
            |config| config.cells[0].secret = Secret::generate(),
            FIRST,
            "the peer has a different secret",
        ),
        (
            |config| config.cells[0].nodes[1].address = config.cells[0].nodes[0].address.clone(),
            SECOND,
            "the address belongs to node 1 of cell cell1, not to node 2 of cell cell1",
        ),
    ];
    run_test(async |config| {
        let mut node = Node::<u32>::start(&config, FIRST);
        for (edit, peer, expected_error) in cases {
            let mut wrong_config = config.clone();
            edit(&mut wrong_config);
            let network = Network::connect(&wrong_config, &wrong_config.cells[0].name).unwrap();
            let (sender, mut receiver) = network.open_client_channel::<u32>(Channel::Log);
            sender.send(peer, &1);
            assert_eq!(receiver.recv().await, Event::Disconnected(peer));
            assert_eq!(sender.get_last_error(peer).as_deref(), Some(expected_error));
        }
        sleep(Duration::from_millis(20)).await;
        assert_eq!(node.receiver.try_recv(), None);
    });
}

#[test]
fn fails_dials_without_connecting_after_a_misconfiguration() {
    run_test(async |config| {
        let address = config.cells[0].nodes[1].address.as_tuple();
        let listener = TcpListener::bind(address).await.unwrap();
        let mut node = Node::<u32>::start(&config, FIRST);
        let start_time = Instant::now();
        let dial_repeatedly = async {
            loop {
                node.sender.send(SECOND, &1);
                assert_eq!(node.receiver.recv().await, Event::Disconnected(SECOND));
            }
        };
        let accept_two_connections = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.write_all(b"not CELL").await.unwrap();
            listener.accept().await.unwrap();
        };
        tokio::select! {
            () = dial_repeatedly => {}
            () = accept_two_connections => {}
        }
        assert!(start_time.elapsed() >= Duration::from_secs(5));
    });
}

#[test]
fn answers_other_wire_version_with_its_own_and_closes() {
    run_test(async |config| {
        let _node = Node::<u32>::start(&config, FIRST);
        let address = config.cells[0].nodes[0].address.as_tuple();
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(b"CELL\xff\xff\0\0").await.unwrap();
        let mut reply = Vec::new();
        socket.read_to_end(&mut reply).await.unwrap();
        let versions = [FormatVersion::NEWEST.0, FormatVersion::OLDEST.0];
        assert_eq!(reply, [&b"CELL"[..], &versions, &[0, 0]].concat());
    });
}

#[test]
fn disconnects_peer_that_sends_malformed_message() {
    run_test_on_both_threads(async |config| {
        let first = Node::<u8>::start(&config, FIRST);
        let mut second = Node::<bool>::start(&config, SECOND);
        [1, 7, 0].iter().for_each(|byte| first.sender.send(SECOND, byte));
        assert_eq!(second.receiver.recv().await, Event::Message(FIRST, true));
        assert_eq!(second.receiver.recv().await, Event::Disconnected(FIRST));
    });
}

#[test]
fn names_address_that_is_in_use() {
    run_test(async |config| {
        let _node = Node::<u32>::start(&config, FIRST);
        let node = &config.cells[0].nodes[0];
        assert_eq!(
            Network::bind(&config, &node.name).err().unwrap().to_string(),
            format!("cannot listen on {}: Address already in use (os error 98)", node.address)
        );
    });
}

#[test]
fn fills_a_packet_with_the_first_heartbeat_of_each_connection() {
    run_test(async |config| {
        let mut first = Node::<u32>::start_on(&config, FIRST, Channel::Heartbeat);
        let mut second = Node::<u32>::start_on(&config, SECOND, Channel::Heartbeat);
        for number in 0..2 {
            first.sender.send(SECOND, &number);
            assert!(first.sender.get_queued_bytes(SECOND) >= 9000);
            assert_eq!(second.receiver.recv().await, Event::Message(FIRST, number));
            first.sender.reset(SECOND);
            assert_eq!(first.receiver.recv().await, Event::Disconnected(SECOND));
            assert_eq!(second.receiver.recv().await, Event::Disconnected(FIRST));
        }
    });
}
