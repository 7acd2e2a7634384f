# A repair replaced the last member that had pages

**Found by** the independent tester of failover (a model).

**How it showed.** With a zone down, the two remaining page replicas of a group restarted one after the other, for 3 s each. Each restart caused a repair that enlisted an empty node. The group then had a quorum but no pages, and answered nothing until a whole copy had ended: 30 s for 490 MiB at 20 Mbit/s, and hours at the planned size.

**Cause.** A repair of a group without a quorum took the first target that gave it one. Owners fetch only from members.

**Fix.** Heartbeats list the groups whose pages a node can serve without a copy, including those that it has left. Every planned target passes through `PageSources::ensure_source`: it keeps such a member, or enlists a former one, or is dropped. If a group has lost its last source in another way, such as a zone loss during an evacuation, a repair enlists a former one after 1.5 s. Former members already kept their pages current until the next truncation.

**Rejected.**

| Option | Why not |
|---|---|
| Require `has_current_pages` | It is false under mere lag, and for pages that need the next owner's commit to replay after a restart. That owner needs the repair |
| Only refuse the repair | The group stays down for as long as the second node does, although the first is back with all pages |
| Fetch from former members | They do not receive the next commit |

**Cost.** Each log node's heartbeat grows by a few bytes per page replica. Enlisting a former member abandons the copy that was to replace it.

**Tests.** `page_sources.rs`. Simulated copies took no time, so `Impairment::StalledPageCopies` makes them last. Without the fix, 12 of the first 100 seeds of `--outages` time out.
