# A slow handshake left an outage without log samples

**Found by** the operations suite, on a busy machine.

**Symptom.** Log nodes restarted while the archive was down. Afterwards a restore of a time in that outage was refused with "the archive has no state between".

**Cause.** A node samples the ends of its logs through a connection to itself. The first request includes the handshake. If that exceeded the 500 ms within which a reply counts, the sampler closed the connection, and the next sample began with another handshake. The archivers also caused that delay: each retry of the unreachable directory first changed the cell map and connected to every log node.

**Fix.** The directory is opened before the map is read. A late reply is still not used, but its connection is kept for up to 5 s. The first request is sent at the start, before a sample is needed.

**Failed attempt.** Keeping the connection alone left the test failing in 3 of 12 runs under load.

**Limit.** A node takes no samples until it has reached most log nodes once. A stall of several seconds on most replicas also leaves times that only `--lsn` restores.

**Test.** `restore::retention::writes_nothing_to_empty_mount_point_of_one_node`, in `crates/celldb/tests/operations`, which showed it only under load. It waits for the nodes' first samples.
