# `GRANT NAME_readonly` granted the owner

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** In a database whose name has 63 characters, a member of the read-only user could delete rows. With 55 to 62 characters, SQL could not name that user.

**Cause.** The lexer truncated the identifier to 63 bytes, which left the owner's name.

**Fix.** Where a role is named, including `SET ROLE`, the parser keeps a name that ends in `_readonly` whole. The catalog truncates it unless it is the read-only user's.

**Rejected.** A shorter limit for database names would not help the existing ones.

**Test.** `name_of_read_only_user_is_not_truncated`.
