# The cost of gateways and sessions

All figures come from a shared 32-core virtual machine at a load average of 55 to 120. Counts and shares are meaningful; times are not, so none is given.

## Wire library

`pgwire` was not tried. Its unit is a connection with its handler, and here framing and decoding are on different nodes. The decoders in `postgres-wire` borrow from the request and allocate nothing.

## Measured

| | Result | Method |
|---|---|---|
| System calls on the client's socket | One `recvfrom` and one `sendto` per round trip | `strace -c` on a gateway, 2,000 queries from one client |
| Other gateway system calls | One `writev`, one `recvfrom` and two `epoll_wait`, which concurrent requests share | The same |
| Idle connection with 10 prepared statements, without TLS | 5.7 KiB on the gateway, 4.6 KiB on the compute node | Growth of `RssAnon` over 1,800 connections |
| `COPY TO` of 1 GB, to a client that first sleeps for 2 s | Peak memory grew by 0 on the gateway and 3.6 MiB on the compute node | `VmHWM` |
| Gateway CPU on the sale | 72% kernel | `perf`, 300 databases, 12,000 requests/s offered |
| Compute CPU on the sale | 7% in the session crate and 7% in tokio | The same |

The gateway's floor is its system calls and wake-ups, so only batching them can lower it much.

## Tried

| Change | Expected | Observed |
|---|---|---|
| A reusable slot per connection, in place of tokio's channel | The channel's 3% of gateway CPU | Nothing measurable: user code was 25.1% of samples before and 25.9% after |
| Skip the admission queue while it is empty | One allocation and two hash operations less | Nothing measurable: the session crate was 7.2% before and 7.6% after |

The wrong guess was that these functions cost what the profile showed. They were probably only the first to touch a connection's cold memory, and that cost moved to the next function. Both changes stay, since they do less work and are small.

## Cursors

A suspended coroutine per portal would stream, but each idle cursor would pin a stack and a SQLite connection, and the engine could not replay a half-run statement. A portal therefore runs to completion into a spool. The common case of a row limit, asyncpg's `fetchrow`, is followed by a Sync that closes the portal, so that query stops at its limit and spools nothing.
