# Times after a move were refused if a session had migrated

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A session with `LISTEN` or an advisory lock moved with its database. `db restore --time` then refused the times from the cutover to the first write or the destination's first base: up to 5 s, or the rest of an outage of the store. No restore had wrong data.

**Cause.** A copy [counts as whole](bug-times-after-move-are-refused.md) if a commit has changed part of a page, or if its pages equal the origin's. The new owner first removes the migration's marker, and a header is always written whole. After that commit, neither proof held.

**Fix.** The copy also counts if it has equalled the origin after any earlier commit. Until the first partial change, the replay keeps a 128-bit digest of each state, which it updates from the changed pages alone. Each write of a client leaves a receipt, so the origin's last state cannot also be an earlier one of the move.

**Rejected.** Ignoring the marker in the comparison would miss the other commits of whole pages, such as other headers and zeroed pages.

**Cost.** If the final states differ, a restore reads both images once more.

**Test.** `restores_time_after_move_with_migrated_session`.
