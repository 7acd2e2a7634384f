# An exception handler hid a changed check

**Found by** the independent tester of repeated checks (a model). No release has this cause.

**Symptom.** A check that logs a rejection and has `EXCEPTION WHEN OTHERS THEN RETURN true` passed a second debit that PostgreSQL rejects.

**Cause.** A [repeated check](bug-repeated-check-has-side-effects.md) ends with an error before it writes. The handler caught that error and returned the earlier result.

**Fix.** No handler catches that error, so the statement gets 0A000.

**Test.** `exception_handler_does_not_hide_the_write_of_a_repeated_check`.
