# A proxy rejected the gateways after a change of authority

**Found by** an independent tester (a model) of a region's operations.

**Symptom.** After a new authority had replaced `sslrootcert` and the gateways' certificates, drivers connected directly, but a running proxy reported `UnknownIssuer` until its restart.

**Cause.** The proxy read the file once. libpq reads it for each connection, and nodes reload theirs.

**Fix.** A thread reads the file every second, and keeps the previous authorities while it is unusable. Open connections stay.

**Test.** `check_certificates` in `tests/drivers/check_proxy.py`.
