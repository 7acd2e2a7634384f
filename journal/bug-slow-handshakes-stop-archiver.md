# On an overloaded machine, the archiver could not read the log

**Found by** the operations suite, under load.

**Symptom.** With scheduling delays of about 200 ms, a cell served clients, but some groups had no head after 60 s. Each writer failed with "does not return the records", and tests timed out while they waited for the archive.

**Cause.** A handshake then takes about as long as its timeout of 3 s. The reader kept its connections to all nodes in one channel, and closed it when any node failed or was late. A node whose handshake had failed was also asked first again, which closed the connection that had just succeeded.

**Fix.** Each channel has one peer. One whose request has timed out is used again after the late reply. A node comes last after any failure, until a request to it succeeds.

**Limit.** If no handshake ends within 3 s, backups wait.

**Test.** None that is deterministic. `restore::names` in the `operations` suite showed it under load.
