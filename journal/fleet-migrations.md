# Migrating 40,000 databases

A platform applies one schema change to every tenant. The run lasts minutes, so it meets failovers, busy tables and interruptions.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Where progress is stored | In each database, in the file's transaction | A central list cannot commit with the change, and is wrong after a restore or a clone |
| Two runs at once | The record is inserted first, so its key serializes them | An advisory lock ends at a takeover |
| An unknown outcome | Connect again and read the record | |
| A busy table | A lock timeout of 100 ms, then a growing delay | Without one, payments queue behind the waiting `ALTER TABLE` for as long as the oldest transaction lasts |
| A frozen gateway | Its heartbeats, with 5 s of silence as the limit | A statement timeout would also end a long backfill. TCP timeouts miss a frozen process |
| URLs | One request to control per database | A batch fails as a whole when one of its databases has been deleted |

The last choice costs little: a run over 2,000 current databases with `--rate 10000 --jobs 16` took 3.5 s in a development build, or 570 a second, against the 67 that 40,000 in ten minutes need. docs/fleet-migrations.md has the run under load.
