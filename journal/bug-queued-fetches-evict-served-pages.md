# A saturated disk raised the reads per page

**Found** in the measurements of [the cold peak](cold-peak.md): 3-6% of the fetched pages needed several records while the disk kept up, and 20-50% once it did not. The cell then stayed saturated at a rate that it had served before.

**Cause.** A replica stores a changed page as an image only if it still has the page in its cache. A fetch reserved its pages there on arrival, each at the full size, so a long queue evicted the pages that awaited their commits. Slow flushes shrank the cache further. Fetches that an owner sends to another zone add to it.

**Partial fix.** Reservations have their own table, a page enters the cache when it is served, and it stays compressed. [disk-time.md](disk-time.md) has the counts. Fetches in another zone still raise the reads, and one machine still saturates at the peak.

**Tests.** `page_that_is_served_during_long_queue_stays_one_read` and `cache_keeps_more_pages_than_fit_uncompressed` in `crates/storage/tests/page_service/scheduling.rs`.
