# Choosing which SQL to add

## Problem

The statements that users will send are unknown. A score on the conformance files says nothing about them, because those files hold what already works.

## Method

Write a new model-written batch, run it once on PostgreSQL 15 and on celldb, and count before fixing anything.

| Batch | Statements | Same | 0A000 | Different |
|---|---|---|---|---|
| Aimed at suspected gaps: migrations, ORMs, catalogs | 121 | 47 | 71 | 3, each an error other than 0A000 |
| One payments application: schema, triggers, queue, reports, migration | 81 | 75 | 6 | 0 |

The second batch ran after the fixes for the first. The two are not comparable.

## Choices

| Feature | Choice | Rejected |
|---|---|---|
| `ctid` | The rowid, usable only within one statement | Printing it: a rowid is no page and offset, and it does not change on `UPDATE` as clients may expect |
| GIN | Recorded, not built. Answers are equal, and queries scan | Refusing it, which stops a restore for the sake of speed alone |
| Views | Stored with `*` and `NATURAL` expanded | Storing the text as written, which changes meaning after `ADD COLUMN` |
| `NULLS NOT DISTINCT` | A second SQLite index enforces it | Changing the first index, which queries could then not use |

The largest gaps left are schemas, temporary tables, materialized views, ranges and `jsonpath`.
