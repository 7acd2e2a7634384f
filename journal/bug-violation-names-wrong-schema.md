# A violation named the schema `public`, and no domain

**Found by** three independent testers (models).

**Symptom.** The schema field of a constraint's error was `public` for every table. A domain's error had neither the schema nor the type.

**Cause.** The encoder had a constant from the time before schemas, and `SqlError` had no such fields.

**Fix.** `with_table` and `with_data_type` require the schema. `SqlError` derived `Serialize`, which no message or file used, so the derivation and its two lines in the released formats are gone.

**Test.** `violation_names_the_schema_of_its_table_or_domain`.
