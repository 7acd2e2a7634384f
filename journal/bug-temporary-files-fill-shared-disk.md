# One database's temporary files failed the sorts of others

**Found by** an independent tester of limits (a model).

**Symptom.** With a scratch disk of 512 MiB, 13 open cursors of one database gave another's sort 53100.

**Cause.** Temporary files had limits per session and per node, none of which depended on the disk.

**Fix.** A database's files may be as large as the free space, which is half of what others leave. The file system is asked once per MiB. A pool with a size from the start of the process would be wrong beside log nodes on the same disk.

**Cost.** A sort that needs more than half of the free space now gets 53100.

**Test.** `files_of_one_account_take_half_of_the_free_space`.
