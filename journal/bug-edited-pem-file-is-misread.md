# A PEM file with a byte order mark or extra whitespace was misread

**Found by** a developer (a model), with copies of the certificate files as editors save them.

**Symptom.** After a blank line or trailing spaces in `ca.crt`, `celldb certs renew` reported that the certificate belongs to another key. After a byte order mark, a node skipped the next certificate of a file without a message.

**Cause.** Four PEM parsers read these files, each with its own rules for the boundary lines.

**Fix.** All four get their text from `read_pem_file`, which removes byte order marks, blank lines and whitespace around lines.

**Test.** `reads_every_certificate_of_an_edited_bundle` in `celldb-transport`.
