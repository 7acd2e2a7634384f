# The engine's cost per request and per takeover

All figures come from `cargo bench -p celldb-engine` on a 32-core AMD EPYC guest with a load average
of 50 to 165. Wall-clock times varied by 2x, so variants ran at the same time and were compared by
CPU time from `perf`. The benchmark includes the SQL executor and receipts, but no protocol or network.

## Per request

The roofline is bare SQLite on such a VFS, measured earlier on a machine of this kind with one
connection per database: 44 to 59 µs for a payment and 5 to 8 µs for a point read, round-robin over
4,000 databases, or 13 to 18 µs for the sale's mix. It has no numeric type, locks, receipts or
checksums, and reads no 20-row ledger, but its uniform traffic misses the CPU cache more than Zipf's.

I expected the lock table and the history to show in the profile. They are about 1% each. Finding a
page (16%), copying pages (11%) and the B-tree search (11%) lead, all waiting for memory.

| Change, cumulative | µs per request, three runs |
|---|---|
| First version | 24.6, 24.7, 23.9 |
| SQLite allocates with mimalloc | 28.4, 19.7, 24.5 |
| The change counter is not logged, and SQLite's cache is always dropped | 25.2, 25.7, 26.4 |
| The buffers of replaced pages are reused | 28.0, 24.2, 21.4 |
| A page is prefetched whole | 24.8, 21.6, 21.3 |
| No SQLite journal | 20.4, 17.8, 18.0 |

Only the last step and the total clearly exceed the noise. The allocator needed unsafe code and
showed no gain, so it was removed again. In three later runs the final code took 19.1, 16.1 and 16.3 µs
against 23.7, 19.1 and 20.9. A payment takes 42 to 57 µs and a look-up 9 to 11 µs of wall-clock time.

Leaving out the change counter saves no measurable compute time. It takes one page out of most
commits for the log nodes (2,139 to 2,092 bytes per payment), and it removed the code that tracked
which version a connection had cached.

`journal_mode=OFF` had been rejected because failed statements and `ROLLBACK TO` leave their changes
behind. That is harmless once the VFS owns undo: a savepoint flushes SQLite's pages to the overlay and
starts an undo log there. It also fixed a defect. On an interrupt SQLite rolls back the whole
transaction, which used to destroy the savepoints of a migration.

Not done: a page with its reference count is 4,112 bytes, which an allocator rounds up to its next
size class. A slab of aligned pages would save that memory.

## Per takeover

A connection's parsed schema and prepared statements depend only on the schema. Connections are
therefore pooled by a hash of it, which is stored in the database's first page, and move between
tenants. Opening a database is one fetch of 17 pages and no parse. Its first payment needs three more
serial fetches in the benchmark.

I assumed that this pool would make a takeover cheap. But 1,300 transactions start at once, each holds
a connection while it waits for a page, and so each opened one. Now one connection per schema is
opened per turn of the event loop, and waiters take those that have come free.

| 1,300 first payments at once, wall-clock | Time in six runs | Connections |
|---|---|---|
| Opened on demand | 0.48, 0.54, 0.95, about 1, 2 and 2 s | Over 512 |
| Paced | 0.17, 0.21, 0.54, 0.60, 0.61 and 0.72 s | 24 or 25 |

An idle database takes 4.5 KB apart from its evictable pages, and no connection.

## Sorts without other threads

SQLite's sorter calls no progress handler: an in-memory sort of 600,000 rows had been measured to
block for 380 to 510 ms. Moving it to another thread would need a thread-safe page cache. With a
256 KiB sort buffer it spills through the VFS instead, and each read and write there can yield.

| 600,000 rows, two runs | Total | Pause p99 | Longest pause |
|---|---|---|---|
| `GROUP BY` | 523, 500 ms | 1.0, 0.9 ms | 11, 13 ms |
| `CREATE INDEX` and its commit | 470, 409 ms | 1.8, 1.2 ms | 48, 25 ms |
| `INSERT` and its commit | 861, 804 ms | 2.8, 1.0 ms | 19, 21 ms |

The longest pauses include preemption by other processes. One step still cannot yield: a commit
stamps and encodes all its pages at once, because their LSN is known only at the append. That pause
grows with the size of the transaction.
