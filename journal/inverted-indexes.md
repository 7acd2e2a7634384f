# Inverted indexes and exclusion constraints

## The problem

Payments schemas search `jsonb` metadata through GIN, search names through trigrams, and keep prices from overlapping with `EXCLUDE USING gist`. A GIN index was only recorded, so those queries scanned, and the other two failed an import.

A new tree structure would have needed its own pages, validation, read-ahead, online build and recovery. So the question was how far the existing B-tree reaches.

## Inverted indexes

| Option | For | Against | Built |
|---|---|---|---|
| Posting lists, as in PostgreSQL | Smallest on disk | Every writer of a common term rewrites one list, which conflicts in write sets and enlarges the log. A new page format | No |
| One B-tree entry of the full term and the row id | Exact, and serves prefixes | Terms of `jsonb` are long, and each type needs a key encoding | No |
| One B-tree entry of a 64-bit hash and the row id | One key shape for all types. Writers never share an entry | Each row is tested again. No prefix or range search | Yes |

The entries of one term are in the order of the table. An intersection is therefore a seek in each term's entries to the largest row id so far, and never reads a common term in full.

The second decision made the feature small. To the transaction, a search is a scan of the whole table with a filter, and the index only skips stored rows that cannot match. The transaction's own rows come from its write set, and its read is validated by the filter. So write sets, savepoints and validation know nothing of terms. The cost is that validation tests the filter against every row that others have committed to the table meanwhile.

The hashes are stored, so they are a format. Numbers lose their trailing zeros first, because `1.0` and `1` are equal in `jsonb`.

Indexes that earlier releases recorded have no entries. They get their own method in the catalog until `REINDEX`, because building them at the upgrade would write to every tenant at once.

## Exclusion constraints

| Option | For | Against | Built |
|---|---|---|---|
| An R-tree | Searches overlaps directly | A second tree structure, and predicate locks for uncommitted rows | No |
| Validate at commit | No waits | `READ COMMITTED` validates nothing, and the error would be 40001 instead of 23P01 | No |
| A B-tree with the `=` keys first, and a lock on those keys | Uses the locks of unique keys | Writers of one key are serial. With one `&&`, the ranges of a key are disjoint and a writer reads two neighbors; otherwise it reads all rows of the key | Yes |

Uncommitted rows are private to their write sets, so a writer cannot find and wait for them as in PostgreSQL. The lock takes that role: whoever holds it sees every row that can conflict in the newest commit. A writer that finds a conflicting row releases the lock before it waits for that row, because a transaction that is changing the row may need the lock, and may end the conflict.

Deferrable keys are exclusion constraints with `=` alone. A unique B-tree cannot hold the temporary duplicates that they allow.
