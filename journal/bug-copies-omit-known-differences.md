# Imports and exports exited with 0 without naming a difference

**Found by** reading; the README listed them.

| Symptom | Fix | Test in `tests/migration` |
|---|---|---|
| Without the right to create event triggers, a cutover only warned that its source accepts new tables, whose rows the copy lacks | The cutover tries that right first, and refuses without `--accept unblocked_ddl` | `check_member_of_owning_role_cuts_over` |
| The source answers `nextval` after a cutover | The cutover lists the sequences | `check_cutover_keeps_every_acknowledged_write` |
| An import ignored a view that it could not read in 2 s | The note `unread_views` | `note unread_views` |
| A materialized view that was refreshed under a tenant's setting loaded without rows | The load compares the row counts, and names the view | `check_load_names_view_that_lacks_rows` |

Only the first prevents its loss. The others name a difference that remains.

**A bug of the fix.** An independent tester (a model) revoked the owner's `SELECT` on a materialized view, and the export failed when it counted the rows. It now counts only the views that it may read. `check_export_skips_row_count_of_unreadable_view` shows it.

**Rejected.**
- `REVOKE` could stop `nextval` and `CREATE TABLE` in the source, except for superusers. But the documented way back is to drop the import's schema, which would not restore those grants.
- A margin on the copy's sequences only postpones a collision.
- No statement of PostgreSQL stores given rows in a materialized view. Refreshing it before the policies exist could show rows that the source hides.
