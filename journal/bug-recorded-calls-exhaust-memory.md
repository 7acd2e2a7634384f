# The recorded calls of one query grew without a bound

**Found by** a tester of the memory limits (a model).

**Symptom.** `current_setting` with a name of 1 MB, called for 600 rows, took 652 MiB in a database that was
limited to 64 MiB.

**Cause.** A serializable run records each such call for its replay. It counted the reply, but not the
call's arguments or an error, and nothing was charged before the statement ended.

**Fix.** All three count, and are charged to the database during the run. If that fails, the recording
is dropped. The statement goes on, and its transaction cannot be rebased.

**Test.** `recording_of_long_setting_names_stays_within_the_memory_limit`.
