# A partitioned ledger lost a posting from its running balance

**Found by** an independent tester (a model).

**Symptom.** Two postings whose ids fell into different partitions both committed, and the last balance was 120 of 130.

**Cause.** The check of a frozen transaction against later searches paired searches and writes by leaf. Each of the two had written only its own.

**Fix.** All tables under one topmost partitioned table count as one in that check.

**Test.** `a_partitioned_ledger_loses_no_posting`.
