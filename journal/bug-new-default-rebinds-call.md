# A new parameter default rebound the call of an open writer

**Found by** an independent tester (a model).

**Symptom.** A writer had called the built-in `abs('1')`. A migration gave the second parameter of `abs(text, int)` a default, so that this overload now wins. Both committed, even in a cycle.

**Cause.** Validation repeated a look-up only if an object had gained its name, and then compared only ids. The writer had used no function of the user's, so the rule for changed code did not apply either.

**Fix.** A call depends on all overloads that its look-up finds, and on the name, mode, type and presence of a default of each parameter. Any difference conflicts. That also covers a parameter that gets a name, a dropped overload that had hidden another or made a call ambiguous, and a rename or a move, which `ALTER FUNCTION` does not support yet.

**Rejected.** Comparing whole functions. Replacing the body of a user's `round(float8, int)` would fail each writer that has called the built-in one.

**Cost.** Dropping an overload gives 40001 to a writer that has called the built-in function of that name and stays open for over 0.5 s.

**Test.** `a_writer_conflicts_with_a_new_signature_of_an_overload_that_it_has_not_called`.
