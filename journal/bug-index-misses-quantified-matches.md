# With a GIN index, `operator ANY (array)` found no rows

**Found by** an independent tester (a model). 84ff84c6 has the bug.

**Symptom.** `name LIKE ANY (array)`, and `@>` or `?` of `jsonb` with `ANY` or `ALL`, returned 0 of 2 rows once the column had a GIN index. After validation had begun to select changed rows by the same terms, more than eight such searches also permitted write skew.

**Cause.** A quantified call had the name of its operator, and the planner recognizes operators by name. It took the array for the operand. The rule for prefixes of B-trees matched in the same way.

**Fix.** `Callee::get_name` returns `ANY` or `ALL` for such a call, so no rule matches it unless it asks for `get_unquantified_name`. These conditions now filter a scan.

**Test.** `index_does_not_take_an_array_for_the_operand_of_its_operator`.
