# Who decides how often an expression runs

**Problem.** A statement was one SQLite statement per step, and SQLite is free to copy a subquery into each operand of a union, to restart it as an inner loop, and to drop its unused outputs.
Guards listed the shapes known to go wrong. A generator with a function that logs its calls (`tests/differential/side_effects.py`) found 949 different answers among 4,530 at 4ea0cca.

| Option | Verdict |
|---|---|
| Let the guards see functions in `FROM`, and refuse more | Functions are volatile by default, so this refuses ordinary reports that were right |
| `MATERIALIZED` everywhere | Holds within one SQLite statement only, and SQLite repeats a correlated materialization for each outer row |
| Store results eagerly, as steps before the statement | Runs a function behind a false guard |
| Subplans that the executor runs on demand, and whose results it keeps | Chosen |

A subplan is opaque to the rest of the compiler, so later rewrites may copy its reader freely. Two wrong guesses showed in the generator: a reader that counts as stable is dropped
when its output is unused, although PostgreSQL computes it; and memoizing lateral calls only outside subqueries left them repeated inside.

**Costs.** Results are held in memory, within the statement's limit of 1 GiB. A statement with a subplan does not use hash grouping.
A `WITH` query with several references is materialized, as in PostgreSQL, so an outer filter does not reach its index. None of this was timed.

**Limits.** A subplan runs to its end, where PostgreSQL stops at an outer `LIMIT`; with side effects for each row, that is refused.
