# An overload of the disks fed itself with copies of fetches

**Found by** the measurements of cold data, and again by the audit of the tests (a model).

**Symptom.** Latency stayed at tens of seconds after a surge had ended, even with the [livelock of fetches](bug-fetch-livelock.md) fixed:

```sh
# In a control group that may read 1,500 blocks a second, on data that an earlier run has loaded.
celldb demo --cold --reuse --data-dir DIR --databases 100 --fault none --rate 100 --surge-rate 2700 \
    --duration 60 --request-timeout 2 --pool-size 64 --compute-nodes 2 --gateways 1
```

**Cause.** With a queue of a second at every log node, one owner often hears nothing from a node for 50 ms. It took that node for silent, and copied its fetches to the others outside the budget for hedges. The copies kept the queues long.

**Fix.** A node is silent only after twice the average latency of the owner's successful attempts. A node that has failed gives no samples, so it cannot raise that limit.

| During the surge, one run each on a loaded machine | Before | After | Also with the option below |
|---|---|---|---|
| Fetches that log nodes answered, per second | 1,830 | 840 | 790 |
| Pages that owners missed, per second | 500 | 780 | 990 |
| Time until the backlog was gone | 29 s, of which the last 9 without any load | 19 s | 15 s |

The first column is a release build, and the others are builds for tests.

**Cost.** If a log node fails while fetches are slow, its fetches move after up to 1.5 s instead of 50 ms.

**Not fixed.** About 1,300 admitted transactions must finish after the surge, and each needs several fetches in sequence. Admitting fewer, by lowering the limit of 16 fetches in flight in proportion to their latency, gave the third column. It was not kept: two slow fetches of one scan would then make the database refuse its cached payments.

**Test.** `silence_is_relative_to_the_usual_latency` in `crates/replication/src/owner/fetcher/sources.rs`.
