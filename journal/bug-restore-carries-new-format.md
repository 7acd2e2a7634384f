# A restore carried a new format into a cell that could still be downgraded

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One cell had finished its upgrade, and a database there had a function with the label `<<outer>>`. `db restore` and `db create --template` put the copy into the cell with the most room, whose upgrade was unfinished. After that cell's undo, every login to the copy failed, so its commits were out of reach.

**Cause.** Statements pass a check of the cell's active version, and stored pages do not. Moves compared the two cells' versions, and restores did not.

**Fix.** A group's archiver writes an empty object, named after the active version, before the first head with that version. A restore passes the highest one to control. Control checks it in `choose_cells`, which every creation and move passes, and prefers a cell that qualifies. Templates, the HTTP API's clones and the copy that checks API tokens use the same function. Imports and exports are SQL, so the statements' check covers them.

**Rejected.** Control knows the source cell's version only while that cell's map is readable and still belongs to the history. After a loss it would have to guess: the newest version refuses restores in a region that has finished no upgrade, and the oldest repeats the bug. A field in the heads would change a format that the previous release must read.

**Cost.** One write when a group's writer starts, and one listing per restore. Nothing is written before version 8. A time before `finish-upgrade` also needs a finished destination. The previous release's `db restore` sends no version, so it is not checked.

**Test.** `copies_pages_only_to_cells_that_have_activated_their_format_version`.
