# Lost backups raised no alert

**Found by** the independent tester of backups (a model).

**Symptoms.** An object whose every read failed was never reported or replaced, and all metrics stayed healthy. A store that returned empty from an outage raised only `ArchiveGap`.

**Causes.** A read error counted as an outage, and the next pass, which reads another share of the objects, renewed the time of the check. Only a running writer noticed that its heads were gone, and an outage ends the writers.

**Fix.** An object that the store lists but fails to return five times is damage, provided that the store's identifier is still readable. Replacing that identifier in the cell map reports damage, so the loss is noticed after any restart. So is a group without a head that was announced, or that other heads count. A writer numbers its passes consecutively, because numbering by the clock skipped some shares. A restore falls back to an earlier base if the newest is damaged.

**Cost.** Pointing a running cell at a new, empty location raises `ArchiveDamaged` once.

**Tests.** The last three tests of `restore::damage`, in `crates/celldb/tests/operations`.
