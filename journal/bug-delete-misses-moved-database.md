# `db delete` succeeded and deleted nothing

**Found by** the independent tester of operations (a model).

**Symptom.** Within about 50 ms after the cutover of a move, `db delete` exited with 0 and the database stayed alive.

**Cause.** Control found the database in its polled copy of the source's map. The source took the identifier, which had become a forward, for that of a repeated deletion.

**Fix.** The map refuses a change to a database that has become a forward. Before it changes a database, control reads that cell's map by quorum, and follows the forwards that it finds. That also covers `db move`, `--cancel` and the password commands. A name that no known map has is looked up in current ones before it is called missing, and `db list` fails if a database has moved into a cell that does not answer.

**Cost.** One quorum read per command. The error for an unknown name takes 5 s while a cell is down.

**Test.** The generated histories in `crates/control/src/move_cleanup/tests.rs`, and `crates/celldb/tests/operations/outdated_maps.rs`.
