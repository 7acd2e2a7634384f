# A repeated rotation reported success without rotating

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A rotation with an `Idempotency-Key` got 503 during a move. Another rotation ran, or the name was deleted and created again. The repetition then got 200, and the password that it was to end still logged in.

**Cause.** The request's record had only the old password's fingerprint, so any other password counted as this request's result.

**Fix.** Control compares and rotates in one operation, `RotatePasswordOnce`. Without an overlap, the new salt ends with a number derived from the token, the key and the old fingerprint, which identifies the result. With an overlap the salt cannot change, so the password must be the direct successor, and its overlap must end no later than this request's would. Anything else is `superseded`.

**Rejected.** Deleting the record after a refusal leaves the same bug after a timeout. Storing the planned password changes the record, which the previous release would misread.

**Test.** `repeated_rotation_does_not_adopt_another_change_of_the_password`.
