# An owner with an outdated map served a deleted database as an empty one

**Found by** reading the fix of [appends after `MovedTo`](bug-append-follows-moved-to.md), whose seal lasts for one epoch.

**Symptom.** Relays stalled only the map connections of one compute node and one gateway. A database was deleted, and that node took its group over. An open session then created a table in the deleted database, and nothing would have removed those pages.

**Cause.** A deleted database and a new one both have no pages. Only the map tells them apart, and a takeover needs no current map.

**Fix.** A fetch that finds no pages waits until the node has a map that was read by quorum since the epoch began. Imports use the same wait. One read serves all waiting groups of a node.

**Rejected.**
- Reading the map in every takeover would make each failover wait for that of the map.
- A tombstone page per deleted database is a new format, and is never freed.

**Cost.** The first request of an epoch to a database without pages takes one more round trip, and waits while the map has no quorum.

**Test.** `tests/known_issues/replicas/stale_owner_recreates_deleted_database.py`.
