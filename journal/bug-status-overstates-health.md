# `status` reported a serving cell, or a survivable zone loss, wrongly

**Found by** the independent tester of operations (a model).

**Symptom.** A cell was `degraded` while a group had no page replica and answered nothing. A zone's loss was called survivable although the only other compute nodes were not members, or a replica that a quorum needed had a full disk.

**Cause.** Health looked only at owners, and the survivors were taken from the configuration.

**Fix.** A group without a readable page replica makes its cell `unavailable`. Survivors must be members, and a replica with a full disk counts for no quorum. `has_current_pages` was not used, because it is false under mere lag.

**Test.** `crates/control/src/status/summarize/tests.rs`.
