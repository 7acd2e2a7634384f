# Transport between nodes

## Problem

The budget is about 50 µs of CPU per request over all processes, and a payment crosses about sixteen node-to-node hops. The transport also decides how soon a healed partition is noticed.

All figures are from a shared AMD EPYC virtual machine, over loopback, with 200-byte messages echoed between two event loops. They are process CPU time per message, sender and receiver together.

## Batching

| Messages per write | Both threads on one core | Threads on different cores |
|---|---|---|
| 1 | 10.5-11.4 µs | 34-46 µs |
| 8 | 1.4 µs | 4.5-5.5 µs |
| 64 | 0.27-0.28 µs | 0.75-0.82 µs |

A write costs the same whatever it carries, and waking another core costs three times as much as the write. Encoding and decoding are about 0.1 µs. So `send` only encodes into the peer's buffer, and the first message of a batch schedules the writer behind all runnable tasks. The reader decodes every frame of one read and wakes the receiver once. `strace` shows one `writev`, one `recvfrom` and one blocking `epoll_wait` per batch. The guess that tokio's wake-ups add an `eventfd` write was wrong.

The cost per request is therefore set by the batch size, not by this crate. That is why placement gives each compute node few distinct replica sets.

Payloads are copied once out of the read buffer. Sharing the buffer would save that copy, but one retained log record would then pin 64 KiB.

## Dead connections

Time from the end of a partition to the first reply, with packets dropped by nftables (one run each):

| Partition | Default TCP | `TCP_USER_TIMEOUT` 1.5 s, dial timeout 0.4 s |
|---|---|---|
| 1 s | 0.42 s | 0.45 s |
| 3.5 s | 3.0 s | 0.23 s |
| 7 s | 6.3 s | 0.02 s |
| 14 s | 12.6 s | 0.32 s |

The partition lengths were chosen to end just after a retransmission, which is the worst case for default TCP.

Application-level keepalives were considered and not built. They fire when an event loop is merely busy, and a disconnect aborts a gateway's open transactions, so overload would cause failures. The kernel's timer ignores a slow process, unless its receive window stays closed for 1.5 s.

## One connection for both directions

A connection per direction needs no tie-break, but every reply then costs an extra bare ACK packet. With one connection, two nodes may dial each other at once. The lower identifier wins, and the other node cancels its dial before it confirms, so nothing is lost.

## Dropping messages until the disconnect is received

The first design redialled as soon as a connection failed. A sender that had not yet seen the `Disconnected` event could then get message 3 delivered after message 2 was lost, and would discard the state of message 3 as well on seeing the event. Dropping messages until the event has been received makes it an exact boundary.
