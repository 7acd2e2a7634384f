# Archive format 2: identity, one writer, and bytes that follow the changes

## Problem

These were reproduced on format 1 with running cells:

- A restore that was killed and repeated returned an empty database with status 0. The archiver had recorded the unfinished copy as the newest database of that name.
- With one location in two regions' files, production restored staging's rows.
- A control process that resumed overwrote the state that its replacement had written.
- An emptied bucket got no new bases, and the metrics stayed healthy.
- One unreadable state object failed the restores of every cell.
- A commit whose single upload took over 30 s was never archived, and held back all groups.

By calculation, daily bases of a 20 TB cell are 230 MB/s whether or not anything changes, and a restore listed 605,000 segments (35 days at one per 5 s). All other figures below are calculated too, for 4,000 databases, 64 groups and rounds of 5 s, unless they name a run.

## Unfinished copies

| Option | Verdict |
|---|---|
| A zero first page until the end, as before | It stops statements, but the copy is empty, and so valid, until its first commit |
| Load under a temporary name, then rename | Needs a rename in gateways, routers and the archive, and a convention for such names |
| The incoming copies of moves | No client can reach them, but an import loads through SQL |
| A set of staged databases in the cell map | Chosen. The archiver and the listings skip them. One change publishes a database by identifier, so a loader that was replaced cannot publish its successor's half |

## Identity

A fingerprint of the cell's secret would recognize a rebuilt cell without an operator. But a staging region made from a copy of the file has the same secret, and looks exactly like a rebuild. Only a person can tell them apart, so adoption is a command that names histories.

An owner object for the whole location was the first design. Two regions that already share a location would then race for it at their upgrade, and staging could stop production's backups. The identity is therefore inside each history, and adoption writes only to the adopter's. A history of format 1 is recognized by its name, which is a random number that only its own cell map holds, so the migration cannot be used on a foreign one.

At first any other history blocked a location. The independent check starts a region, wipes its disks to change a setting, and starts it again, and got no backups. A history without a page or record protects nothing, so it no longer counts.

When another cell's archive is unreadable, skipping it with a warning would sometimes restore an earlier database of the same name. A restore goes on if its answer is certain, because the database existed at the target and names are unique. Otherwise it asks for `--source-cell`.

### Rollbacks and clones

A random name in the cell map is copied with the disks. An independent check rolled all log nodes back to snapshots. A new database then got the identifier of a lost one, and a restore of the lost one returned the new one's rows with status 0. A clone likewise took over production's writers.

| Option | Verdict |
|---|---|
| A commit LSN below the archive's | Lagging replicas show that too, and it ends when the log has caught up |
| A token in the map at every start | A snapshot of a running cell has all the tokens |
| The epoch of the last commit, with its marker's LSN, in each head | Chosen. An epoch contains a random boot identifier, and the spans of one log never overlap, so a conflict is a proof and needs no timeout |

The cell then renames its history, and the rules for a rebuilt cell do the rest.

## One writer

| Option | Verdict |
|---|---|
| A lease or term in the cell map | A paused writer still overwrites an object after its check |
| Replace one object with `If-Match` | Directories have no such write, and a lock file stays with a frozen holder |
| Numbered heads, created only if absent | Chosen. Old heads are deleted, so a writer lists them after each write. That listing also notices an emptied archive within one round |

Heads are per group, so no group waits for another and the work spreads over the log nodes. That costs four requests per group and round, 51 a second per cell.

Standbys could watch the heads to detect a dead writer, at five more listings per group and round. Writers announce their progress to their peers instead. They announce only after a head is stored, so a node that is alive but cannot reach the store is replaced too.

## Bytes

| Option | Verdict |
|---|---|
| Daily bases of the changed pages | Finding them needs a read of every page, or a persistent set of changed pages. Chains of such bases need merging |
| A new base when the log since the last one is twice the database's size | Chosen. One rule bounds both costs: bases add at most half to the log's bytes, and a restore reads at most three times the size. A factor of one would copy every bulk load again at once |

That needs a log per database, or an idle database would pin its group's log forever and read all of it.

| Option | Writes per second and cell | Verdict |
|---|---|---|
| One object per database and round | 800 | Simple, but requests would cost more than the storage |
| Shared segments with an index, read by range | 13 | Every tenant pins its neighbours' bytes, also those of deleted databases |
| Shared segments, copied into one object per database after 16 MiB or 64 rounds | 25 to 90 | Chosen. Small batches are uploaded twice |

A multipart upload would get a huge commit stored, but its group would still wait for it. A round now only notes a large batch as pending and drops its bytes. A job per database reads it again. The log is read twice for heavy writers, and in return nothing is buffered and any node can continue.

## Lag

One run each, with `celldb dev --archive`, the default settings, 100 databases and `celldb bench --rate 500`. The figure is the highest age of `celldb_archive_time_seconds`, sampled ten times a second. The build was not a release build, and the machine's load average was up to 540 on 32 cores.

| | Healthy | A zone and control frozen: first 15 s | Next 15 s | Resumed |
|---|---|---|---|---|
| First version | 17.3 s | 5.6 s | 5.7 s | 5.9 s |
| With the changes below | 5.9 s | 7.6 s | 6.3 s | 5.8 s |

The likely cause of the 17 s was that a poll waited a fixed 500 ms, and a group with too few replies then lost a whole round. The 500 ms now start when most nodes have replied, and an incomplete poll is repeated at once.

One test lost the times of a whole outage: the writer asked for the samples once, and went on without them. That request is now repeated when it fails or is slow. With a new connection for each group, replica and attempt, the repetitions made each other slow, further members started as writers, and a new cell's first base came 8 to 14 s after it served. The groups now share one connection per node, and a new group asks for no samples: 2 to 3 s, in three runs.

## Left open

- A group's other databases wait while a large commit is read from the log nodes. Log nodes could return record headers alone.
- The restore of a deleted database reads the heads of all groups to find it: 128 requests per cell.
- A fork stays unnoticed if the archive is unreachable until every changed group has passed its archived position and has had a further takeover.
