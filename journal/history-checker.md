# Checking histories for strict serializability

## Problem

The sale's payments commute, so it cannot see write skew or a wrong order of transactions. Those need contended transactions and a check of the whole history, in one command and without a JVM.

## Options

| Option | Assessment |
|---|---|
| Search for a linearization | Exponential in concurrent and unknown operations, and faults produce many of the latter. |
| Export to Elle | The right method, but it needs Clojure, so neither `cargo test` nor users would run it. |
| List-append dependency graph in Rust | Chosen. Reads reveal the order of writes, so the check is one pass and a search for strongly connected components. |

Real-time order has a quadratic number of edges. The graph has one extra node per acknowledgement time, in a chain, which gives the same reachability with a linear number.

The clients never retry, and every attempt has unique values. "A retryable error did not commit" is then the ordinary aborted-read check. Reads of aborted transactions must contain only committed data too, because the client has received them.

## Does it have power?

Each anomaly has a unit test, and 50 random serial histories pass until one read is moved later. On PostgreSQL 18, with 4 databases, 6 clients each, for 10 s:

| Isolation level | Committed | Anomalies | Kinds among the first ten |
|---|---|---|---|
| Serializable | 6,956 | 0 | |
| Repeatable read | 6,734 | 104 | Only cycles with two or more anti-dependencies, as snapshot isolation permits |
| Read committed | 4,871 | 695 | Also cycles with a single anti-dependency |

## Faults

A random node is often idle, so every fault is centred on the owner of a database under load. A bad disk alone is outvoted by five good ones and shows nothing, so each disk fault comes with a frozen zone, which makes the damaged replica necessary for every quorum.

One network namespace per node would need a bridge and a veth pair each. Instead every node has its own loopback address and binds its outgoing connections to it, so one namespace and one nftables chain can cut any link in either direction.

## What it found

- `celldb verify --seed 2 --rounds 3` ended in an outage, with no wrong answer. A log node had restarted with flipped bits, and about 40 s later a zone and another log node failed. The scrubber's first pass had skipped every group, because none was readable yet, so the only remaining copy of two pages was still bad while the status said healthy. The first pass now covers each group, the status reports bad and unverified pages, and the next fault waits for both.
- With a zone frozen and a 64 MiB log limit, a loop of 256 KiB writes was refused with 53100 for 38 s. Tail replicas were promoted at one group per second, and checkpoints ran only on a timer. Both now follow the length of the log.
