# A repeated transaction did not report its settings

**Found by** an independent tester of clients (a model).

**Symptom.** After the server had repeated a pipelined transaction with `SET TIME ZONE`, the client had no ParameterStatus for it. PgBouncer then gave that zone to its next client.

**Cause.** The restart discarded the output of the first run, but not the record of the values that it had reported.

**Fix.** The restart point saves that record.

**Test.** `a_repeated_transaction_reports_its_changes`.
