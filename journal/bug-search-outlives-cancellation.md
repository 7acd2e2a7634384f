# A regular expression search outlived its cancellation

**Found by** the audit of the journal (a model).

**Symptom.** After a cancellation, a search of a large text with a large pattern kept a core and one of its database's four workers, for up to minutes.

**Cause.** The library has no way to interrupt a search.

**Fix.** If bytes times states exceed 2^27, celldb steps through the library's automaton itself, with Pike's algorithm, and checks for interrupts. Smaller searches still use the library.

**Cost.** Searches above the threshold lose the library's lazy DFA, so a simple pattern on many megabytes is slower.

**Test.** `a_long_search_ends_with_its_cancellation` in `crates/engine/tests/large_inputs/statements.rs`; `the_simulation_agrees_with_the_library` compares the two.
