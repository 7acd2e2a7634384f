# Drafts, commits and sequences on native B-trees

## Problem

With SQLite, a transaction had one mutable overlay of pages and an undo log per savepoint. The native executor gives each command a snapshot, and a suspended portal keeps its own. DDL and bulk loads therefore need many readable versions of their private pages at once, while those pages are staged to the log.

## Drafts

| Option | Result |
|---|---|
| Keep the undo logs | They restore a version but cannot show two |
| Copy the page map for each snapshot | Quadratic for a load that flushes every few megabytes |
| **A persistent map, whose clones share their nodes** | A snapshot costs one reference. A page access costs a search in a tree instead of a hash |

A staged page leaves the map, and one bit records that the store has it. It is not staged again while a version reads it from there.

The first implementation staged only the draft's newest version. Each savepoint then kept the pages that had been in memory at its creation, and a load of 20,000 rows with a savepoint every 400 hit a limit of 4 MiB after 4,000 rows. Staging now also removes the page from each version that has the same copy.

A draft takes pages directly from its reservation. SQLite could only be steered by a generated free list in a file of a fictitious size, which is deleted. A draft does not reuse committed pages that it frees: it could not stage them, so rewriting a table would have to fit in memory.

## Commits

A commit applies its rows to the head without yielding. If a page is missing, it blocks, and starts again if another commit has come first. On a cold database, it therefore first fetches the paths of all its rows and of its receipt, one round trip per level. A commit with a draft or with 128 rows stops the other commits, because it yields.

A commit keeps the pages that it replaces for older snapshots. The transaction's own snapshots would always count as such, and a large update would then spill all its old pages for nobody. They are excluded, and cannot be read after the commit.

The trees of the catalog and of the receipts are created by a commit of their own. Otherwise the first draft and another session's first receipt would both write the list of trees.

## Sequences

The four header pages hold 1,000 positions, which was the limit of a database.

| Option | Against |
|---|---|
| A tree of positions | `nextval` would need a commit that moves the head, may wait for pages, and overtakes open commits |
| More header pages | All pages of existing databases would move |
| **Extension pages at the end of the file, listed in the header** | They are never freed, and opening such a database takes one more fetch |

A database with at most 1,000 sequences keeps header format 1. With more, a reservation logs one page of at most 250 positions, which is less than the whole header was.
