# The upgrade adopted the page files of a clone

**Found by** an audit of the journal, and confirmed by the independent tester of operations (both models).

**How it showed.** A staging region had been started from copies of production's 0.1.0 disks. At the upgrade, one log node got staging's `pages/`, was adopted, and served staging's rows.

**Cause.** The sample covered the three oldest databases of each group, and the clone differed only in others.

**Fix.** A clone differs in its newest pages, so the node inspects every database and publishes the 128 newest pages per group. It also says down to which LSN that list is complete, which exposes a page that only one side has changed. Pages that are ahead of every log are refused too.

**What remains.** Only the first MiB of each database and one page per doubling are inspected, because a node can hold terabytes. A clone that changed no such page is still adopted. Page files of 0.1.0 have no random number or digest that would cover the rest.

**Cost.** The first start on a 0.1.0 directory reads up to about 1 MiB per database.

**Tests.** `distinguishes_clone_that_differs_only_in_newer_databases` and `refuses_pages_that_are_ahead_of_every_log` in `celldb-log-node`.
