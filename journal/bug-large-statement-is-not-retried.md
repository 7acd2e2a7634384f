# One statement got 40001 because of its size or of an unrelated cursor

**Found by** the independent tester of clients (a model).

**Symptom.** An autocommit statement with 300 kB of parameters failed at a conflict or a failover, and any statement did at a conflict while its session had a cursor `WITH HOLD`.

**Cause.** The gateway ended a request after 256 KiB, even between Bind and Execute, and only a transaction within one request is repeated. Any held cursor forbade the repetition.

**Fix.** A full request extends to the end of its statement and to a Sync that follows. Only a fetch from a held cursor forbids the repetition.

**Test.** `a_full_request_ends_with_its_statement` in `crates/postgres-wire/tests/decoders.rs`.

**Pipelines.** A transaction of several statements was still cut at 256 KiB. That size now only keeps further
transactions out of a request, and the first one may have 8 MiB. A retry needs all of the input in memory, so some
bound must stay. This one lets about 64 such pipelines fit into half of the default `session_memory_mib`, beyond which
the gateway would end their connections.
