# A restore by time lacked an old commit

**Found by** the independent tester of backups (a model).

**Symptom.** An owner died just after a commit, and its group had no owner for 20 s. A restore to 15 s after the commit ended with status 0 and lacked it. In the other runs, every time from 8 s after the death to the takeover was refused for good.

**Cause.** A round took the replicas' commit LSN for the end of the log once three of them heard an owner. Replicas learn that LSN after the client does, and hear a new owner before its marker commits. A round in that moment claimed the present for a log that lacked the commit.

**Fix.** Liveness has no part in it any more. Every acknowledged commit is in the tail of any three voting members, so a round or a sample records the end of those tails. It counts once the log is committed up to there, or a later epoch has begun. The scan then reads up to that end, and stops at the later epoch's marker. A poll also needs a majority of the log nodes, because a minority may have an old map. The archive's time is the start of the poll, and a batch's end time its end.

**Rejected.** Requiring that the committed epoch is the claimed one fixes the first symptom only, and still trusts that a replica that hears heartbeats also receives appends.

**Cost.** Under load a poll is followed by one more after 60 ms, to learn that the tails have committed. A sample takes 32 bytes per group instead of 16.

**Tests.** `restore::restores_time_at_which_group_had_no_owner` and `restore::random_times`, in `crates/celldb/tests/operations`.
