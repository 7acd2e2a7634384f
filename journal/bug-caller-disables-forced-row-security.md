# Any role could switch off forced row security in the owner's function

**Found by** an independent tester (a model).

**Symptom.** A role ran `SET row_security = off` and called a `SECURITY DEFINER` function of the database's owner. It read and debited other merchants' accounts.

**Cause.** The owner may bypass its policies with that setting, so that it can dump all rows. The exemption tested the current role, and not who had chosen the value.

**Fix.** The catalog's role has one of three modes: apply, refuse or bypass. It bypasses only if the session's own role is the owner, or if the owner's running code has assigned the value.

**A gap of the fix.** Its independent tester (a model) let the owner's session run a role's function with `SET row_security = off`, which then called the owner's. An assignment by another role's code now sets an internal setting, which is saved and undone with the value, and rules the bypass out.

**Test.** `only_the_owner_switches_its_forced_row_security_off`.
