# A fix of `json #> path` made stored indexes stale

**Found by** an independent tester (a model), before a release.

**Symptom.** 84ff84c6 had built an index on `body #>> '{a,b}'` over a `json` document with the key `a` twice. After the upgrade, a search missed the row and its `DELETE` failed with XX001.

**Cause.** PostgreSQL searches all members with a repeated key, and celldb only the last. A fix adopted PostgreSQL's rule, and so changed the result of an immutable operator, on which index entries, partitions and generated columns depend.

**Fix.** That change is undone, because a stale index is worse than the difference. `jsonb` has no repeated keys.

**Open.** PostgreSQL's rule needs a second function for new definitions, and a record of which one a definition uses. `small_answers_differ.py` shows the difference.

**Test.** `json_path_follows_only_the_last_repeated_key`.
