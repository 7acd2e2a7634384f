//! The task that connects the [`Owner`](celldb_replication::Owner) to sockets and timers.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Instant;

use anyhow::Context;
use celldb_event_loop::{Phase, Schedule, adapt_to_load, read_uptime, record_fetch};
use celldb_protocol::heartbeat::Heartbeat;
use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::map::Role;
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{GroupId, Lsn};
use celldb_replication::{HEARTBEAT_TICKS, Message, Outbox, OwnerEvent, TICK_INTERVAL};
use celldb_session::SessionServer;
use celldb_transport::{Channel, Event, MapSubscription, Network, Receiver, Sender, set_problem};

use crate::directory::Directory;
use crate::heartbeat::HeartbeatThread;
use crate::link_offload::LinkOffload;
use crate::log_client::LogClient;
use crate::pacing::RoundKind;
use crate::watchdog;
use crate::write_admission::describe_space_shortage;

/// A served group counts as stalled after this long without a completed round.
const MAX_UNCONFIRMED_TICKS: u64 = 20 * HEARTBEAT_TICKS;

pub(crate) struct Driver {
    client: Rc<LogClient>,
    directory: Rc<Directory>,
    sessions: Rc<SessionServer>,
    heartbeats: HeartbeatThread,
    maps: MapSubscription,
    link_offload: LinkOffload,
    log_channel: (Sender<LogMessage>, Receiver<LogMessage>),
    page_channel: (Sender<TransferMessage>, Receiver<TransferMessage>),
}

impl Driver {
    pub fn new(
        network: &Network,
        client: Rc<LogClient>,
        directory: Rc<Directory>,
        sessions: Rc<SessionServer>,
        heartbeats: HeartbeatThread,
        maps: MapSubscription,
    ) -> Self {
        let (log_channel, page_channel) =
            (network.open_channel(Channel::Log), network.open_channel(Channel::Pages));
        let link_offload = LinkOffload::new();
        Self {
            client,
            directory,
            sessions,
            heartbeats,
            maps,
            link_offload,
            log_channel,
            page_channel,
        }
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        let mut schedule = Schedule::new(TICK_INTERVAL, Phase::COMPUTE)?;
        loop {
            tokio::select! {
                biased;
                due_tick = schedule.wait_for_deadline() => if let Some(tick_count) = due_tick? {
                    self.tick(tick_count).context("the heartbeat thread has stopped")?;
                    self.disconnect_dark_gateways();
                },
                event = self.log_channel.1.recv() => self.handle_event(event, Message::Log),
                event = self.page_channel.1.recv() => self.handle_event(event, Message::Transfer),
                () = self.client.wait_for_output() => {}
                map = self.maps.wait_for_new_map() => {
                    self.directory.apply_map(&map);
                    self.client.borrow_owner().update_map(map);
                    self.sessions.end_revoked_sessions();
                }
            }
            while let Some(event) = self.log_channel.1.try_recv() {
                self.handle_event(event, Message::Log);
            }
            while let Some(event) = self.page_channel.1.try_recv() {
                self.handle_event(event, Message::Transfer);
            }
            self.handle_owner_events();
            self.directory.release_waiters();
            self.send_round(&mut schedule);
            self.send_messages();
        }
    }

    /// Sends a round if one is needed and due.
    fn send_round(&self, schedule: &mut Schedule) {
        let mut owner = self.client.borrow_owner();
        let pacer = &self.client.pacer;
        pacer.record_confirmation(|group, round| {
            owner.get_writer(group).is_some_and(|writer| writer.has_confirmed(Lsn::ZERO, round))
        });
        let next_round = (owner.list_writers().find(|(_, writer)| writer.needs_flush()))
            .map(|(group, writer)| (group, writer.get_next_round()));
        let is_saturated = || self.sessions.is_saturated();
        let kind = pacer.try_start_round(next_round.is_some(), is_saturated, schedule);
        let Some((kind, (group, round))) = kind.zip(next_round) else { return };
        pacer.record_sent_round(group, round, Instant::now());
        let mut outbox = self.client.borrow_outbox();
        owner.flush(&mut outbox);
        if kind == RoundKind::Expedited {
            expedite_flushes(&mut outbox);
        }
    }

    fn update_batching(&mut self) {
        let load = adapt_to_load(Phase::COMPUTE);
        self.client.pacer.set_load(load);
        self.link_offload.handle_load(load);
        // The owner's probes leave in the same tick, and so in the same packets.
        let report = LogMessage { group: GroupId::MAP, body: LogBody::ThinkTime(load.think_time) };
        for log_node in self.client.get_map().list_nodes(Role::Log) {
            self.log_channel.0.send(log_node, &report);
        }
    }

    fn tick(&mut self, tick_count: u64) -> Option<()> {
        let is_heartbeat_tick = tick_count.is_multiple_of(HEARTBEAT_TICKS);
        if is_heartbeat_tick {
            self.update_batching();
            self.publish_problems();
        }
        let (mut owner, mut outbox) = (self.client.borrow_owner(), self.client.borrow_outbox());
        for (peer, heartbeat) in self.heartbeats.take_heartbeats()? {
            // A takeover then finds its connections open. Probes keep the log channel open.
            if let Heartbeat::Log(_) = heartbeat {
                self.page_channel.0.connect(peer);
            }
            owner.handle_message(peer, Message::Heartbeat(heartbeat), &mut outbox);
        }
        let is_reachable = owner.is_reachable();
        owner.set_available(is_reachable);
        owner.set_starved(watchdog::is_starved());
        self.client.record_clock.request_readings(&owner, is_heartbeat_tick, &mut outbox);
        owner.tick(&mut outbox);
        if self.client.uses_leases {
            owner.renew_leases(read_uptime(), &mut outbox);
        }
        if is_heartbeat_tick {
            self.client.record_clock.append_due_markers(&mut owner);
        }
        self.heartbeats.publish(owner.build_heartbeat());
        Some(())
    }

    fn disconnect_dark_gateways(&self) {
        let gateways: Vec<_> = self.client.borrow_owner().list_dark_gateways().collect();
        gateways.into_iter().for_each(|gateway| self.sessions.disconnect_gateway(gateway));
    }

    fn publish_problems(&self) {
        set_problem("no_commit_space", describe_space_shortage(&self.client));
        let owner = self.client.borrow_owner();
        let writers = owner.list_writers();
        let stalled_count = writers
            .filter(|(_, writer)| writer.count_unconfirmed_ticks() > MAX_UNCONFIRMED_TICKS)
            .count();
        set_problem(
            "no_quorum",
            (stalled_count > 0).then(|| format!("has no quorum in {stalled_count} of its groups")),
        );
        set_problem(
            "no_log_nodes",
            owner.is_isolated().then(|| "hears log nodes of fewer than two zones".to_owned()),
        );
        set_problem(
            "no_gateway",
            (!owner.is_reachable()).then(|| "no gateway reaches it".to_owned()),
        );
    }

    /// The protocol repairs lost messages by itself, so a disconnection needs no action.
    fn handle_event<M>(&self, event: Event<M>, wrap: fn(M) -> Message) {
        let (Event::Message(sender, message), client) = (event, &self.client) else { return };
        match wrap(message) {
            Message::Log(LogMessage { group, body: LogBody::AnnounceChange { epoch } }) => {
                client.announced_changes.record_announcement(sender, group, epoch)
            }
            Message::Log(LogMessage { group, body: LogBody::WithdrawChange { epoch } }) => {
                client.announced_changes.record_withdrawal(sender, group, epoch)
            }
            Message::Log(LogMessage { body: LogBody::ClockReply { sent_at, report }, .. }) => {
                client.record_clock.record_reply(sender, report, sent_at)
            }
            message => {
                client.borrow_owner().handle_message(sender, message, &mut client.borrow_outbox())
            }
        }
    }

    fn handle_owner_events(&self) {
        let events = self.client.borrow_owner().take_events();
        for event in events {
            match event {
                OwnerEvent::Acquired(group, epoch) => {
                    celldb_transport::record_takeover();
                    self.directory.add_group(group, epoch);
                    self.heartbeats.publish(self.client.borrow_owner().build_heartbeat());
                }
                OwnerEvent::Lost(group) => {
                    self.directory.remove_group(group);
                    self.sessions.drop_group(group);
                }
                OwnerEvent::Fetched(id, pages) => {
                    record_fetch();
                    self.client.complete_fetch(id, pages);
                }
            }
        }
    }

    fn send_messages(&self) {
        for (recipient, message) in self.client.borrow_outbox().messages.drain(..) {
            match message {
                Message::Log(message) => self.log_channel.0.send(recipient, &message),
                Message::Transfer(message) => self.page_channel.0.send(recipient, &message),
                Message::Heartbeat(_) | Message::Map(_) => {
                    unreachable!("an owner sends only log and transfer messages")
                }
            }
        }
    }
}

/// Asks each recipient of an append in `outbox` for an immediate group commit.
fn expedite_flushes(outbox: &mut Outbox) {
    let appends = outbox.messages.iter().filter(|(_, message)| {
        matches!(message, Message::Log(LogMessage { body: LogBody::Append(_), .. }))
    });
    let replicas: BTreeSet<_> = appends.map(|(replica, _)| *replica).collect();
    let request = Message::Log(LogMessage { group: GroupId::MAP, body: LogBody::ExpediteFlush });
    outbox.messages.extend(replicas.into_iter().map(|replica| (replica, request.clone())));
}
