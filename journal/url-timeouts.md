# Three seconds with the printed URL alone

## Problem

libpq needs about 8 s to leave a dark gateway with the printed URL. `tcp_user_timeout` has two jobs: it limits unacknowledged data and the next connection's handshake, and it ends an idle connection whose keepalive probes get no answer. A value that is short enough for the first [ends idle sessions at 1% packet loss](bug-packet-loss-ends-idle-sessions.md). The goal was 3 s without that.

## Options

`tests/drivers/compare_url_timeouts.py` with libpq 18, and a debug build on a busy machine. Each choice had 200 idle sessions for 120 s with 1% loss in each direction. The times are the worst of 20 faults, until a write succeeded. The statement in flight takes 0.5 s, which only the proxy runs again.

| `tcp_user_timeout` | Idle sessions lost | New request, s | In flight, s |
|---|---|---|---|
| 5 s, the printed URL | 0 | 8.1 | 7.0 |
| 4 s | 0 | 6.8 | 6.3 |
| 3 s | 9 | 6.2 | 5.3 |
| 1 s | 182 | 2.9 | 3.0 |
| 1 s, the first probe after 30 s | 9 | 3.0 | 33.3 |
| 1 s, the gateway sends a message after 1.2 s | 163 | 3.0 | 3.0 |
| 1 s, the gateway sends a message after 0.4 s (a second run) | 0 | 2.9 | 3.2 |
| [`celldb proxy`](proxy.md), in the two runs | 0 | 0.9, 0.5 | 1.4, 1.0 |

- **TCP probes from the gateway do not help.** Against a mock server, 75 of 200 sessions ended in 30 s with them, and 83 without. Such a probe is outside the window, so the client answers it without counting it as a sign of life.
- **Messages after 1.2 s were a wrong guess.** They were meant to make up for a lost probe. Probably data without a new acknowledgement does not reset the kernel's count of probes, so the connection ends after the next second of silence. The messages must come often enough that no probe is sent.
- **Unread messages were a wrong worry.** A client that never read still had an open window after 15,000 of them. That is 100 minutes at 0.4 s; longer was not tried.
- 4 s gains a second, but by calculation loses an idle session once in 35 hours instead of 70 days.

## Choice

Messages to idle connections are the only option that reaches both goals, and they cannot be the default:

- JDBC 42.5's `getNotifications` fails on one with `Unknown Response Type S`, and JDBC takes `options` from the printed URL. Leaving listeners out would expose the very sessions that idle longest.
- `options` in a URL overrides `PGOPTIONS`.
- 20,000 idle connections would cost a gateway 50,000 writes per second.

So the printed URL stays, and **misses the goal**. `celldb.keepalive_when_idle=on` is there for libpq clients that cannot run the proxy. No URL helps against a frozen gateway, whose kernel still answers.
