# A sort by a large enum stalled its node

**Found by** an independent tester of limits (a model).

**Symptom.** Sorting 20,000 rows by an enum of 4,000 labels stopped the node's other databases for 4 to 9 s.

**Cause.** A value is its label, so each comparison searched the labels twice, linearly. The sorter counts steps by the size of its rows.

**Fix.** An enum keeps its labels' indexes in the order of their texts, for a binary search. They are derived when it is loaded, so the stored format is the same. A comparison of labels counts its own steps. Sorting 16,000 rows fell from 3.2 s to 0.19 s.

**Test.** `sort_by_a_large_enum_yields`.
