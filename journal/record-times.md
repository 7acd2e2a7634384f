# Times in the records

## Problem

Records had no time. Each log node sampled the ends of its logs, and the archiver dated commits by the samples of three replicas. A sample is a claim about what a quorum had *not* done, so it needed proof that its replica set was current, and substitutes for stops and pauses. That took seven files and about 1,000 lines, and a dozen `bug-*` entries here. Five faults remained:

| Fault | Result |
|---|---|
| A log node changes sides between two partitions at the end of a repair | A restore exited with 0, and lacked 20 s of commits |
| All clocks step 30 s ahead | A restore lacked a commit from 8 s before its time |
| The nodes start with clocks 10 minutes ahead | The next 10 minutes could not be restored after the correction |
| Four replicas pause under writes | Those times were refused |
| Only one log node reaches the other zones | Some of those times were refused |

A restore without a time silently returned whatever the archive had, however old.

## Decision

The owner dates each record, and idle groups log time markers. A committed record proves its own position and time, whichever replica returns it. A stale replica can only make the archive end earlier, which is a refusal. The alternatives below were rejected by reasoning, not by measurement.

| Question | Options | Choice |
|---|---|---|
| Whose clock | The owner's: one wrong machine misdates its groups. The replicas' median | The median. The owner's clock only selects the point inside the interval that network delays leave, so synchronized clocks give exact times |
| How the owner learns it | A field in each append reply: it waits for a flush, and costs bytes per commit. A request beside the link probes | The request. It also gives a successor readings before its takeover |
| Times that never decrease, after clocks were ahead | Clamping alone: one start that is a year ahead stops the log's time for a year. Withholding times until the store confirms them: a cold start during an outage of the store loses its times. Clamping, with the difference in the record | The last, for one byte per record |
| Who detects a step | The owner: a successor that has just started misses it. The archiver: it may read the records hours later. Each log node, against its uptime | Each log node. A time daemon slews both clocks alike, so the threshold is 1 s instead of 60 s |
| Backups while clocks are doubtful | Pause them, as before, or continue and refuse the range | Continue. The data matters more than its times |
| Completeness of a restore without a time | Wait for the archive's time to pass the command's: wrong if the operator's clock is slow. Wait for the last LSN of a read quorum | The LSN |
| A lost cell, whose last commits nobody knows | Always require `--allow-stale`, which breaks the documented recovery command on the worst day. Accept `--source-cell` too | Both flags, with a warning that states the age |

## Faults of the first version

An independent tester (a model) compared restores with a record of the clients' commits.

| Trigger | Result | Cause | Change |
|---|---|---|---|
| All compute nodes restart | Restores exited with 0, and lacked up to 437 commits of 3.6 s | The first commit preceded the first request for clocks, so its time was doubtful | A node without a reading is asked in every tick, before any takeover's messages |
| The clocks step | The same for the next 8 s, also after a correction within 2 s | A doubtful range began one tolerance after the step | A commit with a doubtful time has a tolerance of 1 s, and the next valid time of its round bounds it |
| A move | 37 of 80 restores lacked up to 4 s | The replay accepted the origin's last state within the tolerance | It always continues in the destination |
| All log disks are full | Logins hung after 100 s, at ten markers per second | Markers used up `emergency-space` | Full disks get no markers |

## Costs

An idle `celldb dev` cell with 64 groups and three databases, in three consecutive periods of 30 s, on a busy 32-core machine. The last two rows ran side by side, with one development build.

| Cell | CPU of all processes, % of a core | Writes per log node, kB/s | Archive objects |
|---|---|---|---|
| e20f9aff, with an archive | Not comparable | 10, 9, 11 | 262, constant |
| No archive, so no markers | 233, 238, 256 | 1, 0, 0 | |
| Archive and markers | 240, 243, 261 | 123, 116, 80 | 262, constant |

A first comparison with the release build suggested 28% more CPU. Threads that this change does not touch showed the same increase, so the build was the cause. In one sample, half of the writes came from the log's maintenance thread, which pre-writes segments, and a third from flushes. Rarer markers would save writes, but make an idle archive look stalled: its lag must stay under `archive_interval_ms` plus 3 s.

- An idle group now has records that an outage of the store can outlast. After a day, its databases get a gap and new bases like those of busy groups.
- A group without an owner no longer advances the archive's time.
- A rollback of an idle cell loses time markers, so it now counts as a fork.
- A store whose clock is wrong makes times doubtful. `archive_clock_tolerance_ms` is the operator's override.
