# One copy of a database filled the logs during a zone outage

**Found by** an independent tester (a model) of archives and moves.

**Symptom.** With a zone down and no room for second copies of the pages, `db create --template` wrote until the logs were full. Every payment of other tenants then got 53100.

**Cause.** The limits of `WriteAdmission` were optional, and restores, copies and moves had none.

**Fix.** Only the rate quota is optional now. An import keeps one handle, and so one budget, for all its requests.

**Rejected.** Refusing every import while space is scarce would also stop the restore of a small database, which an outage is likely to need.

**Cost.** Past 5/16 of the logs' capacity in such an outage, a large restore or incoming move fails with `the cell's log is full`.

**Test.** `tests/known_issues/fleet/copy_in_zone_outage_stops_payments.py`.
