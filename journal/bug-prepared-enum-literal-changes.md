# A prepared enum literal changed its value

**Found by** two independent testers (models).

**Symptom.** A statement was prepared with `'paid'`, the label was renamed, and another value got its name. After a takeover the statement used that other value. After `ALTER TYPE ... RENAME`, a prepared `f('paid')` got 42704.

**Cause.** Only the plan had the literal's value. The gateway saves the text, and a reader thread and a session over its plan quota compile the text too. The cast that preparation writes around an argument has the type's name.

**Fix.** A named statement keeps the ranks of its literals and the ids of the enums that it names. Its saved text ends with a comment that holds them. A reader thread declines the statement if its text has another meaning. When a change of a table binds the text again, as in PostgreSQL, the gateway gets the new values.

**Rejected.** A field of the saved statement would change receipts, the gateway's messages and the proxy's, and work only after `finish-upgrade`. Adding the ranks to the hash of the result columns would detect the change, but could only fail the statement, and an earlier release would fail it always.

**Cost.** The first preparation of a named statement with an enum literal binds it twice, and the reply to its Parse repeats its text.

**A gap in the fix.** If a table changed and the statement did not run before the next takeover, it kept the old value. The comment now also has the ids of the statement's objects, and a hash of their columns and of the search path. One comparison of that hash decides for a live plan and for a saved text. After a schema change of its table, such a statement sends its text to the gateway once more.

**Test.** `a_prepared_enum_literal_keeps_its_value_after_a_takeover` and `a_reader_thread_does_not_change_a_prepared_enum_literal`.

**A bug of the fix,** found by an independent tester (a model). The values are recorded like those of a stored definition, which refuses a cast in the syntax of a call, so `PREPARE` of `status('paid')` got 0A000. Such a statement now saves no values, and a takeover parses its labels again. `a_prepared_statement_can_cast_to_an_enum_with_a_call` shows it.
