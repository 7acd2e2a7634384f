# One tenant's load stopped the writes of the others

**Found by** an audit of the journal (a model).

**How it showed.** Each case ran once on real processes, on an overloaded machine, beside a tenant in the same group that inserted one row every 20 ms.

| Load | The other tenant, before | After |
|---|---|---|
| A runaway `INSERT`, repeated for 40 s, on disks of 400 MiB | 3 commits got 53100 | None did |
| The same on page replicas of 200, 280 and 400 MiB | Two of them had no free block | The smallest kept 38 MiB, in the first version |
| 12 tenants each change 57 MB at once, on disks of 400 MiB | All nine disks had no free block, and 229 of 758 commits got 53100 | At least 133 MiB stayed free, and none did |
| 800 MB in commits of 2 MB, with a log limit of 200 MiB | No error, and at most 0.12 s | Not run |
| The same without a zone | Not run | No 53100, and at most 0.45 s |
| One `UPDATE` of 570 MB | One commit took 5.3 s | Not fixed |

**Cause.** A load was admitted up to the reserve, where every write is refused. It needed space only on a write quorum, which can consist of three members without pages and the emptiest page replica. Commits of different groups were each admitted against the same free space.

**Fix.** Commits of 32 KiB or more stop half a reserve earlier than small ones. From 256 KiB on, a client's load also stops before it fills a second page replica. The first version stopped it at the first, which let one small disk refuse loads that a write quorum could take, and refused a restore in the scale model of a long outage. A commit's size counts together with all uncommitted records of its compute node. The pages of a rolled-back load are freed and zeroed without waiting for the database's next writer.

**Cost.** A load gets 53100 when two page replicas of its group are nearly full, and no longer only when a write quorum is.

**What remains.** The records of a commit are consecutive in its group's log, so the group's other commits wait for all of them. Interleaving them changes the format of the log, of the archive and of the LSNs in pages, and was not attempted. The [designs that keep those formats](large-transactions.md#options) make a takeover finish or undo the commit. Replicating the commit faster needs a larger window than 2 MiB, which is the bound on the work of a takeover, and refusing it would fail statements that succeed today. `large_commit_stalls_group.py` shows it. More than three compute nodes can together still admit more than a disk holds.

**Tests.** `load_stops_before_second_page_replica_is_full` in the `operations` suite, `zeroes_pages_of_abandoned_load_without_later_writer` in the engine's `transactions` suite, `admits_concurrent_commits_of_groups_against_the_same_space` in `crates/compute`, and `scales_reserve_and_commit_size_with_nodes_on_file_system`.
