# `db migrate` ran the section that undoes a file

**Found by** an independent tester of a platform's applications (a model).

**Symptom.** With the marker `-- Down Migration (restores only the schema)`, both sections ran, 100 of 100 IBANs were gone, and the status was 0.

**Cause.** One regular expression over the text required the line to end after the marker.

**Fix.** `undo_section.rs` reads the comments between tokens, so block comments, a marker after a statement and CR line endings count, and strings do not. A tool's marker may be followed by anything. A heading such as `Rollback script` counts between two statements, if the file has an `Up` heading or something is dropped after it.

**Rejected.** Refusing every comment that starts with "down" or "revert" would refuse files about down payments. Running only the first section would guess at each tool's other directives.

**Test.** The unit tests of `crates/celldb/src/migrate/undo_section.rs`.

**A bug of the fix,** found by an independent tester of upgrades (a model). The wider rule refused the whole directory for a file that an earlier release had applied, and its checksum forbade any edit. A file now fails only the databases in which it is pending, and `--ignore-comments` runs it unchanged. `undo_section_fails_only_databases_that_lack_its_file` shows it.
