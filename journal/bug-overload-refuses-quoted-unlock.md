# Overload refused an unlock in an object whose name is not a plain word

**Found by** an independent tester of the latest fixes (a model).

**Symptom.** Under overload, a lock holder read the view `"Lock Release"`, which unlocks. It got 53000 and kept the lock.

**Cause.** The search for unlock calls split each text at every character that is not a letter, a digit or an underscore.

**Fix.** It also looks up the lexer's identifiers, including those in a `DO` block and in the text of its `EXECUTE`. The split remains for texts that the lexer refuses. Only a lock holder's statement under overload pays for this.

**Test.** `overload_refuses_no_release`.
