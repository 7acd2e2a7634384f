# `db import --from` showed the source's password to local users

**Found by** the audit of the journal (a model).

**Symptom.** The password was in the process's arguments for the whole import.

**Cause.** Only the child processes got a URL without it.

**Fix.** The command replaces itself by one that has the URL in its environment. Refusing such a URL would have broken working scripts. The arguments stay readable for the milliseconds until then.

**Test.** `check_password_leaves_the_arguments` in `tests/migration/check_import.py`.
