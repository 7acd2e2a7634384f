# A writing function beside a constant `CASE` was refused

**Found by** a comparison of the known issues with the second release (a model).

**Symptom.** `debit(id) * CASE WHEN 'USD' = 'USD' THEN 1 ELSE total END` got 0A000. The second release answered it.

**Cause.** Any operand that PostgreSQL may fold counted as removing the other operands. For a strict call or a comparison, only a null does.

**Fix.** A `CASE` or `COALESCE` whose results are non-null constants, table columns, or arithmetic on those is accepted there.

**Test.** `accepts_call_beside_constant_branch_that_is_not_null`.
