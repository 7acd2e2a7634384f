# A cutover's probe waited for a lock

**Found by** a full run of the checks, in which `check_live_import.py` hung.

**Symptom.** `db import --follow --cutover` did not begin its first copy while another session had locked `pg_event_trigger`.

**Cause.** To learn whether the URL's role may create event triggers, the command creates one and rolls back. That needs the lock.

**Fix.** A superuser has that right, so it skips the probe. Other roles with the right still wait for such a lock.

**Test.** `check_open_table_creation_prevents_cutover` hung without the fix.
