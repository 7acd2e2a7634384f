# An archive error did not name a bad certificate

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An S3 server with a wrong or untrusted certificate gave only `error sending request`.

**Cause.** The store's errors repeat their causes in their text, so only that was kept. Those of the HTTP client do not.

**Fix.** The message gets each cause that it lacks.

**Test.** `error_names_each_cause_once`.
