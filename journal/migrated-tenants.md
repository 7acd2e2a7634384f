# Large schemas: idle memory, takeovers and the cost of DDL

## Problem

Tenants that run the same migrations at different sizes get the same catalog and different root pages. The native engine shared a parsed list of trees only between databases whose roots were equal too. Each migrated tenant therefore kept its own copy (calculated: about 180 KB for 200 tables, where the budget is 32 KiB), and read and parsed its 600 rows after each takeover.

Each DDL statement was also linear in the catalog, so a migration was quadratic: it copied the maps of objects, names and layouts, read and hashed every catalog row again, built the whole dependency graph for a `DROP` or a rename, and scanned all tables for a generated name.

## Roots

| Option | Result |
|---|---|
| Drop the parsed list of an idle database | Memory fits, but a takeover and each idle period cost about 15 pages and a parse |
| Share the layouts, and look up each root in the list at its first use | No new format. One more round trip per table after a takeover, and every access to a root can block |
| **Share the layouts, and copy the roots to the header** | No page and no parse. About 2 bytes per tree in the header, and 8 in memory |

A layout names a tree by the key of its row, which depends only on the history of DDL. The first half of the fingerprint covers the catalog and the layouts, and the second half the roots. The list of trees stays authoritative: the copy is left out above 4 KiB, because each reservation of a sequence logs the whole header, and is used only if it reproduces the fingerprint. A database that an earlier release has written is read once per takeover, until its next DDL, and shares the layouts from then on too.

Memory per idle database with 200 tables, 600 trees and 200 sequences, after a write to each table (`idle_memory`):

| | Bytes |
|---|---|
| Shared layouts, and sequence states in one sorted array | 36,251 |
| Also dropping the versions and row id counters of tables when no transaction is open | 19,907 |

The first query after a takeover takes two fetches: the header with the first pages, and the table's root.

## DDL

| Option for the catalog's hash | Against |
|---|---|
| Hash the previous hash and the change | Tenants with equal schemas and different histories, such as a trigger that was disabled and enabled, would never share again |
| A sum of the objects' hashes | A tenant can construct a collision unless the sum has kilobytes |
| **Two levels: chunks of 256 ids, and their list** | The list is still read, at 20 bytes per chunk |

The same chunked map holds objects and layouts, so a copy shares its chunks and a comparison skips them. The index of names is a persistent tree, and also has each object's references, from which a `DROP` walks only what depends on it. Saving returns the new catalog, so nothing is read back.

Seven statements and their commit allocate 1.00 MB with 20 tables, and 1.81 MB with 2,000. What remains linear has a small constant: a commit copies and encodes the roots and the sequence states, and the row of a named schema lists its members.

## Through a zone loss

A scale model: 1,000 tenants with three migrations each after different amounts of data, three compute nodes, TLS, 600 requests/s, and one zone killed. One run each, on a machine with a load average of about 100 on 32 cores, so only the comparison counts. The requests use only the payment tables.

| Further tables per tenant | 1 | 200 |
|---|---|---|
| Longest request in the 30 s after the loss | 0.42 s | 0.40 s |
| p99 after those 30 s | 95 ms | 91 ms |
| Resident memory of a survivor, page cache included | 146-152 MiB | 178-180 MiB |
