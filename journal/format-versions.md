# Upgrades without a restart of the cell

## Problem

Nodes refused any other wire version, so each release restarted whole cells, and could not be undone. Messages are encoded by position, so any new field is a new format.

## Options

| For messages | Verdict |
|---|---|
| A tagged encoding, such as Protocol Buffers | It rewrites every message and stored type, costs bytes on the hottest path, and says nothing about stored data. |
| A copy of each changed type per version, with conversions | One field of a nested type copies the whole chain above it. |
| Every message in the cell's active version | Control, routers and two cells with different versions have no common map. |
| **The newest version of both ends, with a mark on each new field** | A change is one line. |

Messages are queued before their connection exists, so the outbox encodes in the newest version, and converts its frames once if the handshake chooses an older one. The preamble is not authenticated, so the chosen version is repeated in the `Hello`, which is.

The version reaches the marked fields through a thread-local variable, because `serde` passes no context. A marked field panics outside such a scope, so that a stored type cannot gain one unnoticed.

## Making it hard to forget

| Guard | Verdict |
|---|---|
| Byte fixtures of each message | A new message or variant has none. |
| Tracing the types through `serde` | It needs a list of root types, which is itself forgotten, and public types. |
| **A list of all deserializable types and version constants, parsed from the source** | It needs no list and compiles no other crate. A mere rename fails too, and is fixed by editing one line. |

The map's owner also stores and reloads each changed map in the active version, and refuses the change if anything is lost. Otherwise nodes would hold different maps under one version number.

Version 5 was never released. It remains so that one binary can test a mixed cell with real differences in its messages.

## Gateways

A restart closed connections with requests in flight, whose outcome was then unknown. Passing sockets to the new process would need the TLS state, which the library cannot export in a resumable form. A gateway instead refuses each connection's next transaction, which is safe to repeat; `celldb proxy` hides even that.
