# A move to the present cell ignored a running move

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `db move --cell cell1` during a move from cell1 to cell2 exited with 0, and the database then left.

**Cause.** `begin_move` checked nothing if the database was in the destination.

**Fix.** It fails with "is being moved to cell2", as for a third cell.

**Test.** `keeps_serving_while_destination_is_frozen_and_cancels_move`.
