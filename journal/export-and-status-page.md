# Export and the status page

## Export

A tenant must be able to leave with its data. `pg_dump` does not run against celldb, because it reads catalogs such as `pg_proc`.

| Option | Verdict |
|---|---|
| Implement every catalog that `pg_dump` reads | Not built. It would have to follow each `pg_dump` release, and views need a real `pg_depend` |
| Dump from the archive's pages | Not built. It needs an archive, and a second way to open a database |
| An ordinary client: catalog queries that return statements, and `COPY TO` | Chosen. It adds nothing to the serving path |

The test loads the same SQL into PostgreSQL and into celldb, copies each into a new PostgreSQL database with its own tool, and compares `pg_dump` of the two copies. The first run differed in one setting out of 3,609 lines: `fillfactor`, which celldb ignores.

The first version kept each view's text as written, so the export ordered views by the names in their text, and wrapped or refused a view whose `*` had gained columns. The catalog now stores views with `*` and `NATURAL` expanded, and the export orders them by `pg_depend`.

## Status page

The obvious server for the page is control, but control is expected to be down on the day that the page matters, and its HTTP endpoint promises to reveal no database names. So `celldb status --listen` serves it, from the same direct queries as the text output.

A metric per database would have unbounded labels. Each compute node instead counts requests per database for 2 s and publishes its top ten. A database has one owner, so merging the nodes' lists gives the cell's top ten, except during a move. The cost per request is two clock reads, a hash map update and a histogram update; it was not measured.
