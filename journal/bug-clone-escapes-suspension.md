# A clone through the API escaped a suspension

**Found by** reading; the README listed it.

**Symptom.** A token with the scope `clone` got a serving copy of a suspended database.

**Cause.** A suspension is in the cell map, and a clone reads only the archive.

**Fix.** The API refuses a clone or a template copy of a suspended database with 403. An operator's `db restore` still works.

**Rejected.** Suspending the copy would answer 201 with a URL that refuses every client, and use the cell's space.

**Deletion.** A token could also delete the database first, and then clone it from the archive. The API now stores the name and the time of such a deletion in its own database. It copies that name again only from a later namesake. Refusing the deletion would have stopped the ordinary removal of a tenant that does not pay.

**Test.** `copies_no_suspended_database`.
