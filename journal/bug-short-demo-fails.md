# A short demo exited with 1 although nothing had failed

**Found by** a measurement with cold data and `--fault zone-plus-one`.

**Symptom.** 31 databases had no payment after the fault, and the audit passed.

**Cause.** The demo deleted the node's disk before it recorded the fault's time, which took 4.4 s. The rest of the run was then shorter than the two periods in which probes reach every database, and a database that was sent no payment counted as unwritable.

**Fix.** It records the time first, and deletes on another thread.

**Wrong guess.** Any run under 15 s seemed too short for the probes. The demo already shortens their period to a quarter of the run.

**Test.** None: the delay needs gigabytes of cold data.
