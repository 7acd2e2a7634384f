# A query with 100,000 conditions ran long past its cancellation

**Found by** a probe of large statements (a model).

**Symptom.** `WHERE id <> 0 AND id <> 1 AND ...` with 100,000 conditions ran 16 s past its cancellation, and over 100 s on an overloaded machine.

**Cause.** SQLite searches a list of all earlier constants for each one that it compares. A cancellation reaches its compiler as a failed allocation, after which the code generator continues, and searches that list until it has to grow.

**Fix.** A query can compare with at most 32,768 distinct constants, and gets 54001 before SQLite sees it. Lists, arrays and equalities below `OR` do not count.

**Cost.** Larger queries are refused that earlier releases answered after a planning time that grew with the square of their size.

**Rejected.** SQLite keeps a constant out of the list if it is inside a function call, but still searches the list, which the arguments of other calls fill. It keeps all constants out on the left of `IN`, where it uses no index.

**Not fixed.** Below the limit, a cancellation can still wait for seconds. Constants that do not count can fill the list too, such as those of `id + 1 = 5 OR id + 1 = 6 OR ...`.

**Test.** `refuses_only_more_compared_constants_than_the_limit` in `crates/engine/tests/large_inputs/compilation.rs`.
