# Backups lag while only one log node reaches the other zones

**Found by** the independent tester of the archive's confirmation of samples (a model).

**Symptom.** The links between log nodes of different zones were cut, except those of one node. Commits continued. The backups of that node's groups advanced in steps of 15 s, and 28 of 135 restores to such times were refused. None returned wrong rows. With two connected log nodes, all 70 restores succeeded.

**Cause.** The writer waits 15 s for members that cannot confirm their samples, and keeps no views meanwhile. Its next round therefore has undated records, and waits again.

**Fix.** Records now have their own times, so the writer waits for no member. `one_connected_log_node_archives.py` restores times 4 s old during such a partition. The groups without the connected node wait until it ends.
