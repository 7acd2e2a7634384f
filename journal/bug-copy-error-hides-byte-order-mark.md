# A `COPY` error did not name a byte order mark

**Found by** a developer (a model), with CSV files as spreadsheets save them.

**Symptom.** A file with a byte order mark and no header failed with `invalid input syntax for type integer: "1"`, in which the mark is invisible.

**Cause.** `COPY` reads the mark as data, as PostgreSQL does. Removing it would change an exported text that starts with U+FEFF.

**Fix.** The hint names the mark if the failing line starts with one.

**Test.** `names_a_byte_order_mark_in_the_hint` in `celldb-session`.
