# Two stalls that remain

## A large commit delays its placement group

The records of a commit are consecutive in the group's log, so later commits of other databases wait until all of them are replicated. The options were examined by reading, and none was built:

| Option | Obstacle |
|---|---|
| Interleave other commits with the parts | Replicas must keep incomplete commits across checkpoints, and recovery, truncation, the archive and moves must follow. It is a new log format |
| Send changed pages early, as for new pages | A replica keeps one version of each page, so a rollback would lose the old one |
| Write changed pages to new page numbers | B-trees in SQLite's format refer to pages by number, so each parent changes too |
| Send the parts slowly | Later commits are behind all parts, so they wait longer |
| Lower the limit of 1 GiB | It refuses transactions that work |

The first is the real fix. The append also holds the event loop: 0.13 s for an update of 300 MB, and 0.58 s when the cache had to pack a page for each one that it received. The checksums include the LSN, so they cannot be computed earlier.

## A starved endless request is reported late

A node names a request that has used 0.25 s of CPU without a yield, and must give up its groups after 8 s. With a share s of a core, it has seen only 8 s times s of CPU by then. An endless request and a legal step of that length look the same up to that moment, so no rule can name the first and spare the second. Legal steps of 0.25 s exist, which gives the 3%.

A lower threshold would quarantine a database for a legal commit on two starved nodes, which needs an operator to undo. The late report costs only further takeovers, so the threshold stays. It can fall with the longest legal step.
