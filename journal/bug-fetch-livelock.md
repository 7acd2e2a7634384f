# Page fetches expired and repeated for ever

**Found by** the independent tester of overload (a model).

**Symptom.** On disks with limited IOPS, one cold query in each of 160 databases kept the disks saturated after all clients had left. After a zone loss, 44 of 50 databases never committed.

**Cause.** A log node served single reads in turn, so all fetches advanced slowly together. Each expired after 1 s and discarded its reads. The owner repeated it whole and without end, even if nobody waited for it.

**Fix.**
- The deadline applies only to the start of a request. A queue per cause admits requests, by database in turn, and an admitted one runs to its end. The same holds for the ranges of a page copy.
- A request takes a slot per page, but at most 8 of the 64. With no cap, one scan would hold the disk alone. With no admission at all, every database's fetch would end at the same late moment, and the owners would take the node for silent.
- The owner drops a fetch after 5 s, unless it has one page and a reader. The readers of a dropped fetch request their own pages.

**Result.** In one run on a loaded machine, the 160 queries caused 19,888 reads for 10,240 pages, and the disks were idle at the first probe. The factor of two is the owners' copies to a second replica while the first is slow. After the zone loss, every database committed within 8.2 s.

**Tests.** `completes_fetches_that_together_exceed_the_timeout` in the page service's suite, and `ends_fetch_after_its_last_waiter` in the engine.
