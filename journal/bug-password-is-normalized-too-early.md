# A role could not log in with the password that it was given

**Found by** an independent tester (a model).

**Symptom.** With a character such as U+2150 in its password, libpq always got 28P01.

**Cause.** The library that derived the verifier checks SASLprep's prohibited characters after normalization. libpq checks them before, and then uses the raw bytes.

**Fix.** The engine derives the verifier itself, in libpq's order. A stored verifier cannot be repaired, so such a password must be set again.

**Test.** `password_is_checked_before_normalization`.
