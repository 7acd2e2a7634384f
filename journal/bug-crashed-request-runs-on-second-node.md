# A request that had crashed one node was run on a second

**Found by** three independent testers (models), each with a statement that overflowed the stack.

**Symptom.** One statement aborted its owner and then the successor, with all their tenants.

**Cause.** A gateway stopped repeating a request only after two owners had failed, because it cannot tell a crash from a kill. The failing process does know, and had already written the database to the cell map, but that counted only towards a quarantine.

**Fix.** When a map has a new crash record, the gateway marks the requests of that database which the named process has. The next owner resolves them, and gives 40001 to those that did not commit. The crashed thread waits until the gateways have the map, so the mark precedes the takeover.

**Rejected.** Naming the request in the record needs a new format, and a worker thread or a leak has no single request. Testing the record at each retry would refuse requests days after a stall from which the process recovered.

**Cost.** The database's other requests in flight get 40001 too, where they were repeated before. A client that sends the statement again still ends a second node, and its database is then quarantined.

**Test.** `a_request_whose_owner_reports_a_crash_is_resolved_but_not_run_again`.
