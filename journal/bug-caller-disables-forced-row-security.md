# Any role could switch off forced row security in the owner's function

**Found by** an independent tester (a model).

**Symptom.** A role ran `SET row_security = off` and called a `SECURITY DEFINER` function of the database's owner. It read and debited other merchants' accounts.

**Cause.** The owner may bypass its policies with that setting, so that it can dump all rows. The exemption tested the current role, and not who had chosen the value.

**Fix.** The catalog's role has one of three modes: apply, refuse or bypass. It bypasses only if the session's own role is the owner, or if the owner's running code has assigned the value.

**Test.** `only_the_owner_switches_its_forced_row_security_off`.
