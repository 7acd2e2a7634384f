# A template copy deleted the copy of a live import

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `db create --template base shop` exited with 0 while `db import shop --follow` ran, and the cutover then failed.

**Cause.** A restore or an import replaces a staged database of its name, so that a killed command can be repeated. A live import's copy is staged for days.

**Fix.** A live import stages a second, empty database whose name is derived from its copy's id. Control replaces no database that has this marker, and discards the marker once the copy is no longer staged.

**Rejected.** A field of the cell map would protect nothing until an upgrade is finished. A marker table inside the copy needs a login to every staged database, also to a half-restored one.

**Test.** `check_other_commands_keep_the_copy` in `tests/migration/check_live_import.py`.
