# Finding and charging the memory that sessions keep

**Problem.** Memory is charged only where some code asks for it. Each round of testing found [further structures](bug-uncharged-session-and-plan-memory.md) that did not.

## Options

| Option | Result |
|---|---|
| Charge each database the net allocations of its requests | Not built. Pages, plans and catalogs are allocated by one database's request and freed by another's, or by another thread, so the sums drift without bound. A tag on each block would fix that, but still charges shared caches to whoever filled them |
| A better formula for plans | Not built. A scan of a partition takes 1.1 KB and an update 3.3 KB, and foreign keys and triggers add parts that the physical plan does not show |
| Measure only where a structure is built | Chosen for plans and catalog objects. The allocator keeps a counter per thread, which a coroutine saves when it yields, and to which its workers add. The interrupt check charges the growth, so a plan is refused while it is compiled. It finds 60-80% of a plan; the rest is shared with the planner's output |
| A test that compares allocations with charges | Chosen for everything else. Its first 52 shapes found four more kinds of uncharged memory, and four further shapes found two |

## Who pays for a plan

Charging each execution would refuse 1,000 sessions that share one plan of 3 MB. Charging a plan for its whole life would let cached plans fill the account of a small node, and a refused statement evicts nothing. So a plan counts for its cache while it is there, and is charged once when only prepared statements or cursors keep it.

Admission to the cache still uses the old estimate. With the measured size, a trigger on a table of 3,650 partitions would be planned again for each row.

## Small buffers

A buffer was free below 64 KiB, but a session can have thousands. Refusing them at the limit would stop a database whose share has shrunk because others have grown. They are therefore charged from 8 KiB on, and refused only once they total 32 MiB.

## What the audit does not see

It compares the memory between requests, not the peak inside a statement. Its engine has no workers. The history of commits (8 MiB per database) and small catalog objects have their own bounds and no charge.
