# A replaced log node supplied pages of a lost history

**Found by** reading, when [forked members](bug-forked-replica-sends-pages.md) stopped sending pages. It was then left open.

**Symptom.** A rollback that nothing could detect removes commits from all members of a group but one absent page replica. The group replaces it, and it returns. In the simulator it then did one of two things:

- While fewer than two members had current pages, it answered their copies, which could mix both histories.
- Otherwise it deleted the only copy of the lost commits, and nothing reported the rollback.

**Cause.** Only a recovery and a new writer compare histories, and a former member meets neither. The check on its replies also ignored a fork that it had found while it was still a member.

**Fix.** A page replica that leaves its group, or starts as a former member, asks the members for their histories with the existing `Recover` request. Until one voter has committed the same records, it sends no pages and removes none. If a read quorum has committed others, it has a fork, and follows the rule for members: it reports the rollback, and keeps its data until `accept-state`.

| Choice | Reason |
|---|---|
| Only committed records are compared | A member's tail may belong to an epoch that is about to be replaced |
| A fork needs a read quorum | A damaged replica that has just been enlisted may have an outdated history |
| Its pages keep applying records, and count for a repair, during the check | The check may need an owner, the owner a repair, and the repair these pages |
| The request has no incarnations | Those of the lost history would void the members' votes |

**Cost.** One request to each member per removed page replica. No format changes. In 4,000 random runs within the fault budget, with 3,834 removals of pages, no replica reported a fork.

**Open.** A history reaches back [64 epochs](bug-fork-precedes-truncation.md). And a node that had been replaced before the snapshots has the lost commits only in its pages, which record no epoch.

**Tests.** `former_member_with_a_fork_sends_no_pages_while_the_members_lack_copies` and `former_member_keeps_its_fork_until_an_operator_accepts_the_rollback`. `known_issue_former_member_misses_its_fork_after_64_changes_of_owner` shows what remains.
