# The archive lost records that it could have had

**Found by** the independent testers of backups and of environmental assumptions (models).

## After a zone outage

A node kept nothing for the archiver once its log had an eighth of its capacity, also when the zone outage was what held the log. The return of the zone then truncated the seconds since the last round, which left gaps in a healthy archive.

A node with a long log now keeps the records after which it has written less than that eighth. A grace period in time was rejected, because a fast writer would fill a small log within it. Only appended records count, because the log store also writes the kept ones again when it copies them forward.

## With one mount missing

A node created the history again in its empty mount point, won groups, and confirmed their records as archived. Its check of the other groups' heads only set a metric.

A store now has a random identifier, which the cell map records once a majority of the log nodes has found it. No node writes a head elsewhere. Stopping the writers when that check fails was rejected: it does nothing while the other nodes cannot reach the store, which is when the faulty node wins.

## After a status 404

One 404 from a proxy made a segment count as lost. Compaction dropped it from the head, and expiry deleted the intact object.

An object is now missing only if a listing lacks it too. A segment that cannot be read stays in the head until it leaves the window, and is tried again at each check interval.

## A failed `stat`

The listings of `object_store` skip a file whose `stat` fails (`convert_walkdir_result` in 0.14.3), so a file server's error could hide the newest head. The archive now lists directories itself, and fails on such an error.

## Cost

A new cell's backups begin only when a majority of its log nodes reach the store. A missing object costs a listing. Heads have format 3, and the cell map a new field.

## Tests

`restore::retention` in `crates/celldb/tests/operations`, and `store::tests` in `crates/archive`.
