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

## Times

One client, a release build with cached data, and PostgreSQL 15 without `fsync` or standbys, alternately on one 32-core machine with a load average of about 140. So they show only the large gaps. Searches are medians of 3 to 21 runs, the others ran once, and all answers were equal.

| ms | 10,000 rows | PostgreSQL | 300,000 rows | PostgreSQL |
|---|---|---|---|---|
| `jsonb @>`, one match | 1.4 | 0.5 | 2.0 | 0.6 |
| Array `@>`, a common and a rare element | 1.5 | 0.6 | 1.6 | 0.5 |
| `LIKE '%c4ca42%'` | 1.4 | 0.5 | 4.8 | 1.1 |
| A join of 201 rows by `@>` | 5.3 | 2.5 | 6.2 | 37 |
| Build, `jsonb_path_ops` | 68 | 27 | 1,631 | 1,049 |
| Build, arrays of two | 50 | 11 | 1,483 | 220 |
| Build, trigrams of 32 characters | 676 | 185 | 42,209 | 5,172 |
| Load a third as many rows under an exclusion constraint | 77 | 50 | 4,395 | 4,849 |
| Refresh a view that groups the table | 7.0 | 6.0 | 57 | 73 |
| Scan with `jsonb_path_exists` | 27 | 6.1 | 719 | 74 |

A search costs about one quorum round more than on PostgreSQL. The build of a trigram index is the price of one entry per term and row: it sorts and logs nine million entries, which posting lists would compress. A `jsonpath` is stored as its text and parsed for each row; that is the first thing to change in the scan. Neither has been profiled.

The join first took 18 s on 100,000 rows, as an independent tester (a model) found. The planner expected `@>` to match a third of the table, as any unknown function, and preferred a scan. It now expects a rare match.
