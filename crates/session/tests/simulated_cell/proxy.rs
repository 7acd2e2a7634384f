//! A proxy with the real copy of a session. Its connections, and their ends in gateways, are models.

use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use celldb_gateway::multiplexer::{Delivery, ExportedSession};
use celldb_postgres_wire::frontend::SYNC_MESSAGE;
use celldb_protocol::credentials::{Access, Login};
use celldb_protocol::encoding::decode;
use celldb_protocol::proxy::{
    CONTROL_TAG, DATA_TAG, FRAME_HEADER_BYTES, FromProxy, ToProxy, read_frame_header,
};
use celldb_protocol::session::{SessionId, SessionState};
use celldb_proxy::{GatewayEvent, SessionCopy};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

use crate::cell::{
    DATABASE, GROUP, Gateway, Mutation, SimulatedCell, create_session_state, sleep_millis,
};

pub enum ProxyInput {
    Request(Bytes),
    Cancel,
    /// The gateway reads nothing that the proxy sends in the next milliseconds, until they are over.
    DelayInput(u64),
    /// Nothing more arrives from the present gateway.
    DropOutput,
    /// Resumes through the other gateway. The present one learns it after these milliseconds.
    Switch(u64),
    /// Has the idle session transferred to the other gateway.
    Transfer,
}

pub struct ProxyHandle(UnboundedSender<ProxyInput>);

impl ProxyHandle {
    /// Returns the output for the client too, which starts with the end of its login.
    pub fn start(
        cell: &Rc<SimulatedCell>,
        gateway_index: usize,
        access: Access,
    ) -> (Self, UnboundedReceiver<Delivery>) {
        let ((sender, inputs), (client, deliveries)) = (unbounded_channel(), unbounded_channel());
        let state = create_session_state(&[]);
        let original_key = Some(state.process_id as u128);
        let login = Login { access, password_number: 0 };
        let identity = SessionState { login, original_key, resumption_count: Some(0), ..state };
        spawn_local(run_proxy(Rc::clone(cell), gateway_index, identity, inputs, client));
        (Self(sender), deliveries)
    }

    pub fn send(&self, input: ProxyInput) {
        // The proxy's task ends with its session.
        drop(self.0.send(input));
    }

    pub fn start_random_switches(&self, cell: &SimulatedCell) {
        let (sender, environment) = (self.0.downgrade(), Rc::clone(&cell.environment));
        spawn_local(async move {
            loop {
                sleep_millis(environment.draw_number(1..=400)).await;
                let milliseconds = environment.choose(&[0, 20, 150, 400, 1200]);
                let fault = match environment.choose(&[true, false]) {
                    true => ProxyInput::DelayInput(milliseconds),
                    false => ProxyInput::DropOutput,
                };
                drop(sender.upgrade()?.send(fault));
                sleep_millis(environment.choose(&[0, 5, 30])).await;
                sender.upgrade()?.send(ProxyInput::Switch(milliseconds)).ok()?;
            }
            #[expect(unreachable_code, reason = "it gives the block its type")]
            Some(())
        });
    }
}

/// The proxy's end of a connection.
struct Connection {
    /// Frames with their arrival times. An empty one closes the connection.
    sender: UnboundedSender<(Instant, Bytes)>,
    receiver: UnboundedReceiver<Bytes>,
    resume_time: Instant,
    is_output_dropped: bool,
}

impl Connection {
    fn open(
        cell: &Rc<SimulatedCell>,
        gateway_index: usize,
        identity: &SessionState,
        resumption: Option<Vec<u8>>,
    ) -> Self {
        let ((sender, mut pipe), (output, receiver)) = (unbounded_channel(), unbounded_channel());
        let (arrivals, input) = unbounded_channel();
        spawn_local(async move {
            while let Some((arrival_time, frame)) = pipe.recv().await {
                sleep_until(arrival_time).await;
                drop(arrivals.send(frame));
            }
        });
        let (cell, identity) = (Rc::clone(cell), identity.clone());
        spawn_local(async move {
            // A resumption can be overtaken by the next one.
            sleep_millis(cell.environment.choose(&[1, 1, 1, 3, 100])).await;
            let gateway = &cell.gateways[gateway_index];
            let (id, deliveries) = open_session(gateway, identity, resumption, &output);
            serve_proxy(gateway, id, cell.environment.mutation, input, deliveries, output).await;
        });
        Self { sender, receiver, resume_time: Instant::now(), is_output_dropped: false }
    }

    fn send(&self, delay_ms: u64, frame: Bytes) {
        let arrival_time = self.resume_time.max(Instant::now() + Duration::from_millis(delay_ms));
        drop(self.sender.send((arrival_time, frame)));
    }
}

fn split_frames(bytes: &[u8]) -> Vec<Bytes> {
    let mut rest = BytesMut::from(bytes);
    std::iter::from_fn(|| {
        read_frame_header(&rest).map(|(_, length)| rest.split_to(length).freeze())
    })
    .collect()
}

async fn run_proxy(
    cell: Rc<SimulatedCell>,
    mut gateway_index: usize,
    identity: SessionState,
    mut inputs: UnboundedReceiver<ProxyInput>,
    client: UnboundedSender<Delivery>,
) {
    let mut copy = SessionCopy::after_login();
    let mut connection = Connection::open(&cell, gateway_index, &identity, None);
    let error = loop {
        let (mut output, mut switch_delay, mut is_transfer) = (Vec::new(), None, false);
        tokio::select! {
            biased;
            input = inputs.recv() => match input {
                None => return connection.send(1, Bytes::new()),
                Some(ProxyInput::Request(data)) => _ = copy.begin_request(data),
                Some(ProxyInput::Cancel) => copy.cancel_request(),
                Some(ProxyInput::DelayInput(milliseconds)) => {
                    connection.resume_time = Instant::now() + Duration::from_millis(milliseconds);
                }
                Some(ProxyInput::DropOutput) => connection.is_output_dropped = true,
                Some(ProxyInput::Switch(milliseconds)) => switch_delay = Some(milliseconds),
                Some(ProxyInput::Transfer) => is_transfer = true,
            },
            frame = connection.receiver.recv(), if !connection.is_output_dropped => {
                match frame.map(|frame| copy.handle_frame(frame, &mut output).unwrap()) {
                    None => switch_delay = Some(0),
                    Some(GatewayEvent::Fatal(error)) => break error,
                    Some(GatewayEvent::Output(data)) => drop(client.send(match copy.has_request() {
                        true => Delivery::Partial(data),
                        false => Delivery::Last(data),
                    })),
                    Some(_) => {}
                }
            }
        }
        if is_transfer {
            let (mut frames, mut probe) = (Vec::new(), Vec::new());
            copy.write_offer(&mut frames).unwrap();
            gateway_index = 1 - gateway_index;
            let next = Connection::open(&cell, gateway_index, &identity, Some(frames));
            let mut previous = std::mem::replace(&mut connection, next);
            copy.begin_probe();
            copy.write_unsent(&mut probe);
            connection.send(1, probe.into());
            loop {
                let frame =
                    previous.receiver.recv().await.expect("the owner confirms the transfer");
                match copy.handle_frame(frame, &mut Vec::new()).unwrap() {
                    GatewayEvent::Output(data) => drop(client.send(Delivery::Notification(data))),
                    GatewayEvent::Transferred => break,
                    _ => {}
                }
            }
        }
        if let Some(milliseconds) = switch_delay {
            connection.send(milliseconds, Bytes::new());
            let mut frames = Vec::new();
            if let Err(error) = copy.write_resumption(&mut frames) {
                break copy.encode_error(&error);
            }
            gateway_index = 1 - gateway_index;
            connection = Connection::open(&cell, gateway_index, &identity, Some(frames));
        }
        copy.acknowledge_replies(&mut output);
        copy.write_unsent(&mut output);
        split_frames(&output).into_iter().for_each(|frame| connection.send(1, frame));
    };
    drop(client.send(Delivery::Fatal(error)));
}

fn open_session(
    gateway: &Gateway,
    identity: SessionState,
    resumption: Option<Vec<u8>>,
    output: &UnboundedSender<Bytes>,
) -> (SessionId, UnboundedReceiver<Delivery>) {
    let Some(resumption) = resumption else {
        drop(output.send(ToProxy::Ticket(Bytes::new()).encode_frame()));
        let (id, deliveries) =
            gateway.add_session(|multiplexer| multiplexer.open_session(GROUP, DATABASE, identity));
        gateway.update(|multiplexer| multiplexer.submit_request(id, SYNC_MESSAGE.into()));
        return (id, deliveries);
    };
    let frames = split_frames(&resumption);
    let [snapshot, statements, request] =
        [1, 2, 3].map(|index| frames[index].slice(FRAME_HEADER_BYTES..));
    let snapshot = decode(&snapshot).unwrap();
    let mut session =
        ExportedSession::from_snapshot(identity, snapshot, &statements, request.len()).unwrap();
    session.set_lsn_offset(0);
    let (id, deliveries) =
        gateway.add_session(|multiplexer| multiplexer.import_session(GROUP, DATABASE, session));
    gateway.update(|multiplexer| multiplexer.confirm_import(id, request));
    (id, deliveries)
}

async fn serve_proxy(
    gateway: &Gateway,
    id: SessionId,
    mutation: Option<Mutation>,
    mut input: UnboundedReceiver<Bytes>,
    mut deliveries: UnboundedReceiver<Delivery>,
    output: UnboundedSender<Bytes>,
) {
    let handle_message =
        |message| gateway.update(|multiplexer| multiplexer.handle_proxy_message(id, message));
    loop {
        tokio::select! {
            biased;
            frame = input.recv() => {
                let Some(frame) = frame.filter(|frame| !frame.is_empty()) else { break };
                let body = frame.slice(FRAME_HEADER_BYTES..);
                match frame[0] {
                    DATA_TAG => gateway.update(|multiplexer| multiplexer.submit_request(id, body)),
                    _ => handle_message(decode(&body).unwrap()),
                }
            }
            Some(delivery) = deliveries.recv() => {
                let (Delivery::Partial(data)
                | Delivery::Last(data)
                | Delivery::Notification(data)
                | Delivery::Fatal(data)) = &delivery
                else {
                    unreachable!("no database moves")
                };
                for frame in split_frames(data) {
                    let message = (frame[0] == CONTROL_TAG).then(|| decode(&frame[FRAME_HEADER_BYTES..]));
                    match (mutation, message.map(Result::unwrap)) {
                        (Some(Mutation::ConfirmWithoutProxy), Some(ToProxy::Challenge(challenge))) => {
                            handle_message(FromProxy::Confirm(challenge));
                        }
                        (Some(Mutation::AcknowledgeWithoutProxy), Some(ToProxy::Reply(_))) => {
                            handle_message(FromProxy::Acknowledge(u32::MAX));
                        }
                        _ => {}
                    }
                    drop(output.send(frame));
                }
                if matches!(delivery, Delivery::Fatal(_)) {
                    break;
                }
            }
        }
    }
    gateway.update(|multiplexer| multiplexer.close_session(id));
}
