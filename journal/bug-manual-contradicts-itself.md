# The manual contradicted itself

**Found by** a model that listed the promises of all documents and compared them.

**Cause.** Features were documented on their own pages, and the summaries on other pages kept the older rule.

| Symptom | Fix |
|---|---|
| A rerun is indistinguishable from one execution, but can sleep twice and leave sequence gaps | The invariant names both exceptions |
| `READ COMMITTED` gets 40001 only from a failover, and a reader never | [Isolation levels](../docs/transactions.md#isolation-levels) also lists moves, handoffs, old snapshots and new unique indexes |
| The limit on changed pages bounds an index build | It counts existing pages, and `CREATE INDEX` writes new ones |
| A large transaction stops all writers | It stops those of its tables |
| Compute nodes and gateways store nothing, but keep the file `hosts` | They store no durable data; without that file a start needs a name server |
| A database has one role, and network types are unsupported | The read-only user and `inet` exist |
| Every `db` command needs control | `db unquarantine` and `db list --archived` do not |
| Detection and client timeouts differ between pages | Figures name their release, and open connections are distinguished from new ones |
| `healthy` ignores impaired nodes | The definition follows `assess_health` |

The two pages of measurements also state that their figures are of earlier commits, and a link to a renamed heading is corrected.

**Tests.** None, because no behaviour changed. Two inexact limits were errors of the code: [the size of an array](bug-array-limit.md), and the columns of a view, which `views_and_explained_plans_are_bounded` tests.
