# A cancelled search hid a transaction's own rows

**Found by** an independent tester of the core (a model), just after an audit of the callers of `count_steps` had missed it.

**Symptom.** A search of a `jsonb` index timed out, and the transaction rolled back to a savepoint. Later searches missed some of its inserted rows, and it committed an incomplete `UPDATE`.

**Cause.** The collations of `jsonb`, arrays and records parse both keys, and gave text that does not parse a fixed position. The parser also fails after a cancellation, so two keys then compared as equal. The statement failed, but the index of the transaction's writes outlived it with an entry in the wrong place.

**Fix.** These collations parse under `run_uninterrupted`, where `count_steps` cannot fail, and account for their steps afterwards. That covers every tree and sort that compares stored keys. The other places that discard an error of a parser or an encoder treat it as "may conflict" or "do not prefetch".

**Cost.** A cancellation waits for one comparison.

**Test.** `cancelled_search_keeps_the_order_of_written_keys` in `crates/engine/tests/transactions`.
