# Every machine got the secret that derives all passwords

**Found by** an audit of the journal and the promises (a model).

**Cause.** The installation copied one file to all machines. A router even needed the control secret, to authenticate routing updates.

**Fix.** A router's secret is now derived from the control secret. `celldb config extract` prints one machine's file with only the secrets that it needs, and the installation uses that.

**Not covered.** Gateways and compute nodes keep the secrets of all cells, because a database may move to any. A file that was copied earlier stays until the operator replaces it.

**Test.** `processes_run_without_the_control_secret` in `crates/celldb/tests/operations/security.rs`.
