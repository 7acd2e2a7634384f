# A parameter of a composite type was text

**Found by** an independent tester of application platforms (a model).

**Symptom.** With psycopg's `register_composite`, `$1 > $2` was false for 10 EUR and 9 EUR, and `to_jsonb($1)` stored a string.

**Cause.** The binder discarded a declared composite type, and relied on a cast to parse the text. A reference without one defaulted to `text`. The same happened to the later references of an undeclared parameter that the first had cast.

**Fix.** The parameter keeps its row type, and each reference parses the text.

**Rejected.** Describing every such parameter with its row type. Drivers such as asyncpg would then send the binary format, which is not supported. It stays `text` if it is undeclared and each reference has a cast.

**Test.** The section `parameters` of `tests/conformance/definition/record_comparisons.sql`.
