# Renaming a role changed the privileges of open sessions

**Found by** an independent tester (a model).

**Symptom.** A session under `SET ROLE north` became whichever role had that name later. A new role with a login's former name could read that login's queries and end its sessions.

**Cause.** Settings, the session list and the statement statistics stored names.

**Fix.** They store ids, and `$user` is expanded from the id. An assignment of `role` or `session_authorization` also writes the id to an internal setting, so savepoints, takeovers and proxies carry it like any other. Membership is still checked at each use, so a forged id gives nothing. A login binds its initial role in the same way, and ignores with a warning a stored role that it may not select. Before, such a login had no privileges at all.

| Option | Result |
|---|---|
| The id in place of the name | An owner of the previous release could not read it during an upgrade |
| A field in the session's state | Needs its own undo, and a new version of the proxy's protocol |
| A second setting with the id and the name | Chosen. If an older owner changes only the first, the names disagree and the id is ignored |

**Tests.** `a_session_keeps_its_role_when_another_takes_the_name`, `a_stored_role_that_cannot_be_selected_is_ignored`, `a_snapshot_gives_a_role_no_other_role`.
