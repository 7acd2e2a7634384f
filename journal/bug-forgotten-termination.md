# A terminated session could resume after many other terminations

**Found by** reading; the manual listed it as a limit.

**Symptom.** A gateway fails before it has told the proxy of a `pg_terminate_backend`. After 256 further terminations and a takeover, the session resumed and could write.

**Cause.** The header keeps only the last keys, and a missing key counted as proof that the session was alive.

**Fix.** The header also counts the terminations that it has forgotten. The session of a proxy keeps the number of terminations as of its last reply, and resumes only if the database remembers all later ones.

**Design.** Both numbers use existing formats, so they protect before `finish-upgrade` and with older proxies. The header's count is two entries of the list of keys, which no random key equals. The session's is an entry of its stored settings.

**Rejected.** A count as of the login would end every old session of a database with a job that terminates idle ones. The proxy's log position advances while a gateway has not heard of the termination. A tree of all keys never shrinks.

**Cost.** A session that has changed its gateway gets 08006 at a takeover if over 256 terminations have followed its last request. After each termination, the next reply to each proxied session repeats its stored settings.

**A bug of the fix,** found by reading. The count preceded the keys, and the previous release logs only the newest 256 entries. So its first header dropped the count, and after an undone or a rolling upgrade every session's proof seemed current. The count now follows the keys, where that release keeps it for 254 further terminations. After those, a session whose count exceeds the database's does not resume. That rule alone would have ended innocent sessions in every rolling upgrade. `count_survives_a_release_that_takes_it_for_keys` shows it.

**Test.** `a_session_does_not_resume_if_its_termination_may_be_forgotten`.
