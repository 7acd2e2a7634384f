# A subquery read the `WITH` query of its sibling

**Found by** the independent tester of the SQL fixes (a model). No release has the bug.

**Symptom.** `SELECT (WITH n AS (SELECT nextval('s') k) SELECT k FROM n), (WITH t AS (SELECT sum(balance) b FROM accounts) SELECT b FROM t)` returned the sequence value twice.

**Cause.** The subqueries of one select list reuse their source ids, so that equal subqueries compare as equal. The lowering kept a map from the id of a `WITH` query to its subplan, and never removed an entry.

**Fix.** A definition removes the entries of its id before its body is written. The lists of sorted and of volatile tables also outlive a definition, but a stale entry there only forbids an optimization.

**Test.** `sibling_subqueries_read_their_own_common_tables`.
