//! The compute node's end of the links to gateways.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use bytes::Bytes;
use celldb_protocol::session::{
    AttachmentId, CallAnswer, Envelope, GatewayCall, HOLD_TIMEOUT, LinkId, Request, SessionId,
    SessionMessage, ToGateway, count_ticks, join_fragments,
};
use celldb_protocol::{BootId, NodeId};
use celldb_transport::Sender;
use tokio::sync::oneshot;

/// A closed link stays in the table as a fence against its own delayed messages. The table has one
/// entry per gateway process, so an entry is evicted only after this many gateway restarts.
const MAX_LINK_COUNT: usize = 4096;

/// The sending half of the `Session` channel.
pub trait MessageSender {
    fn send(&self, peer: NodeId, message: &SessionMessage);
    fn get_queued_bytes(&self, peer: NodeId) -> usize;
}

impl MessageSender for Sender<SessionMessage> {
    fn send(&self, peer: NodeId, message: &SessionMessage) {
        Sender::send(self, peer, message);
    }

    fn get_queued_bytes(&self, peer: NodeId) -> usize {
        Sender::get_queued_bytes(self, peer)
    }
}

pub struct Link {
    pub id: LinkId,
    /// The gateway, or the peer that relays for it.
    next_hop: NodeId,
    sender: Rc<dyn MessageSender>,
    sent_count: Cell<u64>,
    received_count: Cell<u64>,
    silent_tick_count: Cell<u32>,
    is_closed: Cell<bool>,
    uploads: RefCell<BTreeMap<SessionId, Upload>>,
    /// The unanswered calls, each with the number of messages that precede it.
    calls: RefCell<VecDeque<(u64, oneshot::Sender<CallAnswer>)>>,
    /// The gateway is known to have this many messages.
    confirmed_count: Cell<u64>,
}

/// The fragments of a request that has not arrived yet.
struct Upload {
    attachment_number: u32,
    data: Vec<u8>,
    silent_tick_count: u32,
}

impl Link {
    pub fn send(&self, body: ToGateway) {
        if !self.is_closed() || body == ToGateway::LinkClosed {
            let index = self.sent_count.replace(self.sent_count.get() + 1);
            let envelope = Envelope { link: self.id, index, body };
            self.sender.send(self.next_hop, &SessionMessage::ToGateway(envelope));
        }
    }

    /// The receiver fails within a tick of the link's end.
    pub fn call_gateway(&self, call: GatewayCall) -> oneshot::Receiver<CallAnswer> {
        let (sender, receiver) = oneshot::channel();
        if !self.is_closed() {
            self.calls.borrow_mut().push_back((self.sent_count.get(), sender));
            self.send(ToGateway::Call(call));
        }
        receiver
    }

    pub fn handle_answer(&self, answer: CallAnswer) {
        if let Some((message_count, sender)) = self.calls.borrow_mut().pop_front() {
            self.confirmed_count.set(message_count);
            drop(sender.send(answer));
        }
    }

    pub fn get_sent_count(&self) -> u64 {
        self.sent_count.get()
    }

    pub fn get_confirmed_count(&self) -> u64 {
        self.confirmed_count.get()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.sender.get_queued_bytes(self.next_hop)
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.get()
    }

    pub fn add_fragment(&self, id: AttachmentId, fragment: &[u8]) {
        let mut data = self.take_upload(id);
        data.extend_from_slice(fragment);
        let upload = Upload { attachment_number: id.number, data, silent_tick_count: 0 };
        self.uploads.borrow_mut().insert(id.session, upload);
        self.send(ToGateway::FragmentReceived(id));
    }

    /// Returns the whole data of `request`, or `None` if some of its fragments have expired.
    pub fn assemble_request(&self, id: AttachmentId, request: &mut Request) -> Option<Bytes> {
        let prefix = self.take_upload(id);
        let is_complete = prefix.len() == request.prefix_length as usize;
        is_complete.then(|| join_fragments(prefix, std::mem::take(&mut request.data)))
    }

    /// Removes the upload of the session. Returns its data if it belongs to the attachment `id`.
    pub fn take_upload(&self, id: AttachmentId) -> Vec<u8> {
        let upload = self.uploads.borrow_mut().remove(&id.session);
        upload
            .filter(|upload| upload.attachment_number == id.number)
            .map(|upload| upload.data)
            .unwrap_or_default()
    }

    /// An upload is abandoned without notice when its session attaches to another node.
    fn handle_tick(&self) {
        self.silent_tick_count.update(|count| count.saturating_add(1));
        if self.is_closed() {
            self.calls.take();
        }
        self.uploads.borrow_mut().retain(|_, upload| {
            upload.silent_tick_count += 1;
            !self.is_closed() && upload.silent_tick_count < count_ticks(HOLD_TIMEOUT)
        });
    }
}

#[derive(Default)]
pub struct LinkTable {
    links: BTreeMap<(NodeId, BootId), Rc<Link>>,
    has_closed_link: bool,
}

impl LinkTable {
    /// Returns the link of the message with `index`, or `None` if the message must be ignored.
    pub fn accept_message(
        &mut self,
        id: LinkId,
        index: u64,
        next_hop: NodeId,
        sender: &Rc<dyn MessageSender>,
    ) -> Option<Rc<Link>> {
        let key = (id.gateway, id.gateway_boot);
        if self.links.get(&key).is_none_or(|link| link.id.generation < id.generation) {
            self.close_links(|link| (link.id.gateway, link.id.gateway_boot) == key);
            self.remove_link(key);
            self.evict_link();
            let link = Link {
                id,
                next_hop,
                sender: Rc::clone(sender),
                sent_count: Cell::new(0),
                received_count: Cell::new(0),
                silent_tick_count: Cell::new(0),
                is_closed: Cell::new(false),
                uploads: RefCell::default(),
                calls: RefCell::default(),
                confirmed_count: Cell::new(0),
            };
            self.links.insert(key, Rc::new(link));
        }
        let link = self.links.get(&key).filter(|link| link.id == id)?;
        if link.is_closed() || link.received_count.get() != index {
            self.has_closed_link |= !link.is_closed.replace(true);
            link.send(ToGateway::LinkClosed);
            return None;
        }
        link.received_count.set(index + 1);
        link.silent_tick_count.set(0);
        Some(Rc::clone(link))
    }

    pub fn list_open_links(&self) -> Vec<Rc<Link>> {
        self.links.values().filter(|link| !link.is_closed()).cloned().collect()
    }

    pub fn count_upload_bytes(&self) -> usize {
        let count_bytes = |link: &Rc<Link>| -> usize {
            link.uploads.borrow().values().map(|upload| upload.data.len()).sum()
        };
        self.links.values().map(count_bytes).sum()
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.close_links(|link| link.next_hop == node);
    }

    /// Closes the links that have been silent for more than `silence_tick_count` ticks. No reset
    /// arrives from a dark zone, and the transactions of its gateway may hold locks.
    pub fn handle_tick(&mut self, silence_tick_count: u32) {
        self.links.values().for_each(|link| link.handle_tick());
        self.close_links(|link| link.silent_tick_count.get() > silence_tick_count);
    }

    /// Returns whether a link has closed since the last call.
    pub fn take_closure(&mut self) -> bool {
        std::mem::take(&mut self.has_closed_link)
    }

    fn close_links(&mut self, is_selected: impl Fn(&Link) -> bool) {
        for link in self.links.values().filter(|link| !link.is_closed() && is_selected(link)) {
            tracing::debug!(gateway = %link.id.gateway, link.id.generation, "closing a link");
            link.is_closed.set(true);
            self.has_closed_link = true;
        }
    }

    fn evict_link(&mut self) {
        if self.links.len() >= MAX_LINK_COUNT {
            let closed_links = self.links.iter().filter(|(_, link)| link.is_closed());
            if let Some((&key, _)) =
                closed_links.max_by_key(|(_, link)| link.silent_tick_count.get())
            {
                self.remove_link(key);
            }
        }
    }

    /// Fails the link's unanswered calls, because their callers may keep the link, and it gets no more ticks.
    fn remove_link(&mut self, key: (NodeId, BootId)) {
        if let Some(link) = self.links.remove(&key) {
            link.calls.take();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    struct DiscardingSender;

    impl MessageSender for DiscardingSender {
        fn send(&self, _: NodeId, _: &SessionMessage) {}

        fn get_queued_bytes(&self, _: NodeId) -> usize {
            0
        }
    }

    #[test]
    fn call_fails_when_a_new_generation_replaces_its_link() {
        let (gateway, compute) = (NodeId(1), NodeId(2));
        let id = LinkId { gateway, gateway_boot: BootId(1), compute, generation: 1 };
        let sender: Rc<dyn MessageSender> = Rc::new(DiscardingSender);
        let mut table = LinkTable::default();
        let link = table.accept_message(id, 0, gateway, &sender).unwrap();
        let mut answer = link.call_gateway(GatewayCall::ConfirmReplies);
        table.handle_tick(10);
        assert!(matches!(answer.try_recv(), Err(TryRecvError::Empty)));

        table.accept_message(LinkId { generation: 2, ..id }, 0, gateway, &sender).unwrap();
        table.handle_tick(10);
        assert!(link.is_closed());
        assert!(matches!(answer.try_recv(), Err(TryRecvError::Closed)));
    }
}
