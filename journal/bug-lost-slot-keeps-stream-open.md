# The consumer of a lost slot got no error

**Found by** an independent tester (a model) of connectors.

**Symptom.** A consumer had read the whole feed when its slot exceeded its limit. It got keepalives for ever, and missed all later commits.

**Cause.** A poll read the slot only if the feed had grown, and a database without a valid slot appends nothing.

**Fix.** The owner counts the slots that it invalidates, and a stream checks its slot whenever that count has changed.

**Test.** `check_stream_of_lost_slot` in `tests/drivers/check_change_feed.py`.
