# How much to restart at once

## Problem

One rolling restart, zone by zone on a host with a load average of 100, stalled requests for 8 s. Its cause was unknown.

## Experiment

One cell of 18 nodes on a busy machine ran `celldb bench --rate 500` on 20 databases. To imitate a starved host, one random process at a time was stopped for 0.3 to 0.9 s, with 0.2 s between two pauses. Each line is one run, and no request failed in any.

| Restarted together | Paused | Restarts | Worst p99 of a second, pipelined payments | Seconds with a p99 above 300 ms |
|---|---|---|---|---|
| A zone | None | 3 | 93 ms | 0 of 40 |
| A zone | Any node | 12 | 2,916 ms | Not counted |
| A zone's log nodes | Log nodes | 5 | 2,015 ms | 17 of about 40 |
| One log node | Log nodes | 7 | 180 ms | 0 of about 40 |

While a zone is down or recovering, a commit needs all four remaining replicas. Pauses of different nodes, which a quorum otherwise hides, then add up. That fits the 8 s stall, but no run reproduced that length, so it is not proved to be the only cause.

A wrong guess was a backoff between dials to a restarted node: they are 100 ms apart and never grow.

## Choice

The deployment guide restarts one machine at a time, and `status --wait` makes that a loop.
