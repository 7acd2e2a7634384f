# The second `COPY` of a transaction did not see the first one's rows

**Found by** an independent tester (a model).

**Symptom.** A filter that called a stable function let duplicates through.

**Cause.** The rows of a `COPY` share one command, which its last step released only if that step could run functions too. It has no filter.

**Fix.** The last step always releases the command.

**Test.** `second_copy_sees_the_rows_of_the_first`.
