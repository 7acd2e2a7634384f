# The upgrade adopted the page files of a clone

**Found by** an audit of the journal, and confirmed by the independent tester of operations (both models).

**How it showed.** A staging region had been started from copies of production's 0.1.0 disks. At the upgrade, one log node got staging's `pages/`, was adopted, and served staging's rows.

**Cause.** The sample covered the three oldest databases of each group, and the clone differed only in others.

**Fix.** A clone differs in its newest pages, so the node inspects every database and publishes the 128 newest pages per group. It also says down to which LSN that list is complete, which exposes a page that only one side has changed. Pages that are ahead of every log are refused too.

**Second cause.** That covered only the first MiB of each database and one page per doubling. It also said nothing where the real cell had written on: its newest pages were then all later than the clone's checkpoint, the oldest ones were common to both, and an incremental copy kept the clone's rows. Real processes of 0.1.0 showed that case.

**Second fix.** Page files of 0.1.0 have no random number, so the node reads every page.

| The checkpoint of the pages | Evidence |
|---|---|
| Before the truncation of the node's log | None, so the pages are removed and copied whole. The truncation shows that three other replicas have later ones |
| Within the log | The last commits before it must already be in the pages |
| After every log | Refused. The node no longer adopts them while some log nodes are silent |
| Any | A digest of each database must equal those of the replicas at whose checkpoints it was the same |

A contradiction with the log is refused and not removed: a mistake in that check would otherwise delete all three copies.

**What remained** until [the third fix](rollback-evidence.md#names-and-pages). A clone is still adopted if its checkpoint is exactly at the truncation, and another replica has a later one in which the differing database and over 128 pages have changed. It is also adopted if its last 256 records repeat those of the real cell byte for byte, and the replicas are that far apart. Neither can occur if writes stop 30 s before the upgrade. Copying those pages too would copy a third of the cell at every upgrade under load, with only two copies meanwhile.

**Failed attempt.** The node replayed its log over such a checkpoint in memory, up to a later replica's, and compared the digests there. That passed unit tests. But in two upgrades of real 0.1.0 cells under load, none of 20 pairs of replicas had a single digest to compare. The likely reason is that 0.1.0 writes pages ahead of its checkpoint, so that the files of a busy database are no state at any one LSN. Every replica would have to replay to a common LSN and publish a second sample after its admission. `rejects_clone_whose_checkpoint_is_at_truncation` has that case.

**Cost.** The first start on a 0.1.0 directory reads all its pages. The time was not measured on a large one.

**Tests.** `distinguishes_clone_that_differs_only_in_newer_databases`, `distinguishes_clone_that_differs_in_one_late_page`, `refuses_pages_that_are_ahead_of_every_log` and `refuses_pages_that_contradict_log_and_removes_those_behind_it` in `celldb-log-node`.
