# Where the time of the main job goes

## Questions for separate machines

One 32-core machine does not hold a full cold cell at its peak, and its nodes share a disk, a kernel and a clock. So it cannot answer these.

1. Does one cold cell, with TLS and the archive on, meet T1 and T3 with 2 ms between zones and with lost unsynced writes? What limits it at the peak, and above it? The smallest pool is that of `celldb plan`, with one node per machine so that a machine's time belongs to one role.
2. Do ten such cells hold 400,000 requests/s through a zone loss (T9), at 90% of one cell's throughput per core?
3. Does P5 hold with routers per cell? Two cells answer that.
