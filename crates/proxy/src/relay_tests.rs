//! Runs a session against mock gateways, which answer each query with their index.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use bytes::Bytes;
use celldb_config::Address;
use celldb_postgres_wire::backend::{encode_fatal_error, write_backend_key};
use celldb_postgres_wire::frontend::FLUSH_MESSAGE;
use celldb_postgres_wire::startup::ProxyPurpose;
use celldb_protocol::proxy::{DATA_TAG, FRAME_HEADER_BYTES, ProxyReply, ToProxy, write_frame};
use celldb_protocol::session::{StateChange, TransactionState};
use celldb_sql_types::sql_error;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{LocalSet, spawn_local};

use crate::Proxy;
use crate::gateways::GatewayPool;
use crate::login::log_in;
use crate::peer::Peer;
use crate::relay::serve_client;
use crate::slowness::Speed;

#[derive(Default)]
struct MockCell {
    /// The client's user in the database `shop`, if it is not `shop`.
    user: Option<&'static str>,
    refuses_resumptions: bool,
    resumption_count: Cell<u32>,
    probed_indexes: RefCell<Vec<usize>>,
}

fn encode_startup_packet(cell: &MockCell) -> Vec<u8> {
    let body = format!("\0\x03\0\0user\0{}\0database\0shop\0\0", cell.user.unwrap_or("shop"));
    [&(body.len() as u32 + 4).to_be_bytes(), body.as_bytes()].concat()
}

async fn serve_session(mut socket: TcpStream, index: u8, cell: Rc<MockCell>) -> io::Result<()> {
    let mut request = [0; 12];
    socket.read_exact(&mut request).await?;
    let is_login = request[11] == ProxyPurpose::Login as u8;
    if is_login {
        socket.read_exact(&mut encode_startup_packet(&cell)).await?;
    }
    let mut peer = Peer::new(Box::new(socket));
    let data = Bytes::from(vec![b'D', 0, 0, 0, 5, index]);
    let mut reply = ProxyReply { data, is_last: true, ..ProxyReply::default() };
    if is_login {
        write_backend_key(&mut peer.output, 1, 2);
        peer.output.extend(ToProxy::Ticket("ticket".into()).encode_frame());
        peer.output.extend(ToProxy::Reply(reply.clone()).encode_frame());
    } else {
        for _ in 0..4 {
            peer.receive_frame().await?;
        }
        cell.resumption_count.update(|count| count + 1);
        peer.output.extend(match cell.refuses_resumptions {
            true => encode_fatal_error(&sql_error!(INVALID_PASSWORD, "refused")).into(),
            false => ToProxy::Resumed.encode_frame(),
        });
    }
    loop {
        let frame = peer.receive_frame().await?;
        assert_eq!(frame[0], DATA_TAG);
        reply.progress.changes.clear();
        if frame[FRAME_HEADER_BYTES..] == *FLUSH_MESSAGE {
            cell.probed_indexes.borrow_mut().push(index.into());
            let reply = ProxyReply { is_last: true, ..ProxyReply::default() };
            peer.output.extend(ToProxy::Reply(reply).encode_frame());
            continue;
        }
        match &frame[2 * FRAME_HEADER_BYTES..] {
            b"begin\0" => reply.progress.transaction = TransactionState::Implicit,
            b"commit\0" => reply.progress.transaction = TransactionState::Idle,
            b"lock\0" => reply.progress.changes.push(StateChange::SessionLocks(true)),
            b"unlock\0" => reply.progress.changes.push(StateChange::SessionLocks(false)),
            b"stop\0" => {
                let notice = ToProxy::Heartbeat { zone: String::new(), is_healthy: false };
                peer.output.extend(notice.encode_frame());
            }
            _ => {}
        }
        peer.output.extend(ToProxy::Reply(reply.clone()).encode_frame());
    }
}

/// Returns a proxy with two gateways, a client that has logged in, and the index of its gateway.
async fn start_session(cell: &Rc<MockCell>) -> (Arc<Proxy>, Peer, usize) {
    let listen = async || {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        (listener.local_addr().unwrap().port(), listener)
    };
    let listeners = [listen().await, listen().await];
    let addresses = listeners.each_ref().map(|(port, _)| Address::new("127.0.0.1", *port));
    let gateways = GatewayPool::new(&addresses, None, None);
    for (port, listener) in listeners {
        let index = gateways.gateways.iter().position(|it| it.address.port == port).unwrap();
        gateways.gateways[index].is_healthy.store(true, Relaxed);
        let cell = Rc::clone(cell);
        spawn_local(async move {
            while let Ok((socket, _)) = listener.accept().await {
                spawn_local(serve_session(socket, index as u8, Rc::clone(&cell)));
            }
        });
    }
    let proxy = Arc::new(Proxy { gateways, cancellations: Default::default() });
    let (port, listener) = listen().await;
    let mut client = Peer::new(Box::new(TcpStream::connect(("127.0.0.1", port)).await.unwrap()));
    spawn_local(serve_client(Arc::clone(&proxy), listener.accept().await.unwrap().0, None));
    client.output.extend(encode_startup_packet(cell));
    assert_eq!(client.receive_frame().await.unwrap()[0], b'K');
    let index = receive_gateway_index(&mut client).await;
    (proxy, client, index)
}

async fn receive_gateway_index(client: &mut Peer) -> usize {
    let frame = client.receive_frame().await.unwrap();
    assert_eq!(frame[0], b'D', "{frame:?}");
    frame[FRAME_HEADER_BYTES].into()
}

/// Returns the index of the gateway that has answered.
async fn run_query(client: &mut Peer, text: &str) -> usize {
    write_frame(&mut client.output, b'Q', |output| output.extend(text.bytes().chain([0])));
    receive_gateway_index(client).await
}

/// Runs `test` with a clock that stands still, so that no timeout can end a move.
pub fn run_with_stopped_clock(test: impl Future<Output = ()>) {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        // A paused clock does not advance while a blocking task runs.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        test.await;
    });
}

#[test]
fn session_leaves_a_slow_gateway_once_it_has_no_transaction_or_lock() {
    run_with_stopped_clock(async {
        let cell = Rc::<MockCell>::default();
        let (proxy, mut client, slow_index) = start_session(&cell).await;
        assert_eq!(run_query(&mut client, "begin").await, slow_index);
        proxy.gateways.gateways[slow_index].set_speed(Speed::Slow);
        for text in ["select", "lock", "commit", "select", "unlock"] {
            assert_eq!(run_query(&mut client, text).await, slow_index, "{text}");
        }
        assert_eq!(run_query(&mut client, "select").await, 1 - slow_index);

        // It does not move again at once.
        proxy.gateways.gateways[slow_index].set_speed(Speed::Normal);
        proxy.gateways.gateways[1 - slow_index].set_speed(Speed::Slow);
        assert_eq!(run_query(&mut client, "select").await, 1 - slow_index);
        assert_eq!(cell.resumption_count.get(), 1);
    });
}

#[test]
fn session_keeps_a_slow_gateway_if_the_other_refuses_it() {
    run_with_stopped_clock(async {
        let cell = Rc::new(MockCell { refuses_resumptions: true, ..MockCell::default() });
        let (proxy, mut client, slow_index) = start_session(&cell).await;
        proxy.gateways.gateways[slow_index].set_speed(Speed::Slow);
        for _ in 0..5 {
            assert_eq!(run_query(&mut client, "select").await, slow_index);
        }
        assert_eq!(cell.resumption_count.get(), 1);
    });
}

#[test]
fn session_of_a_role_leaves_a_slow_gateway_by_a_transfer() {
    for (user, probe_count) in [("shop", 0), ("shop_readonly", 0), ("clerk", 2)] {
        run_with_stopped_clock(async {
            let cell = Rc::new(MockCell { user: Some(user), ..MockCell::default() });
            let (proxy, mut client, slow_index) = start_session(&cell).await;
            proxy.gateways.gateways[slow_index].set_speed(Speed::Slow);
            for _ in 0..5 {
                run_query(&mut client, "select").await;
            }
            assert_eq!(cell.resumption_count.get(), 1, "{user}");
            assert_eq!(cell.probed_indexes.take(), [slow_index, 1 - slow_index][..probe_count]);
        });
    }
}

#[test]
fn login_ends_when_its_client_leaves() {
    run_with_stopped_clock(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = Address::new("127.0.0.1", listener.local_addr().unwrap().port());
        let pool = GatewayPool::new(&[address], None, None);
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        drop(listener.accept().await.unwrap());
        assert_eq!(socket.peek(&mut [0]).await.unwrap(), 0);
        let mut client = Peer::new(Box::new(socket));
        let mut login = pin!(log_in(&pool, &mut client, b""));
        let result = poll_fn(|context| Poll::Ready(login.as_mut().poll(context))).await;
        assert!(matches!(result, Poll::Ready(Err(_))), "the login waits for the silent gateway");
    });
}

#[test]
fn lock_holder_ends_if_the_owner_does_not_confirm_its_transfer() {
    run_with_stopped_clock(async {
        let cell = Rc::<MockCell>::default();
        let (_proxy, mut client, index) = start_session(&cell).await;
        run_query(&mut client, "lock").await;
        run_query(&mut client, "stop").await;
        let frame = client.receive_frame().await.unwrap();
        assert!(frame.windows(6).any(|field| field == b"C08006"), "{frame:?}");
        assert_eq!(cell.probed_indexes.take(), [index, 1 - index]);
    });
}
