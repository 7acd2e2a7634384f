# A role that was locked out resumed its session through a proxy

**Found by** an independent tester (a model).

**Symptom.** A gateway failed, and the owner then removed a role's login and ended all its listed sessions. The proxy's session was not listed, resumed, and committed an update.

**Cause.** Only gateways report sessions, and a role's ticket was never compared with the catalog.

**Fix.** A resumed session of a role passes the checks of a login, apart from the connection limit. The same place now compares a supplied `session_replication_role` with the stored settings and memberships. It was refused for every role, also where the owner had stored it.

**Rejected.** Asking the proxies for their sessions would miss a proxy that is cut off.

**Cost.** After a role's password changes, its proxied sessions end at their next change of gateway, and clients log in again.

**Tests.** `a_role_resumes_only_while_it_could_log_in`, `a_role_resumes_as_a_replica_only_if_it_may_be_one`.
