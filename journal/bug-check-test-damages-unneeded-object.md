# The test of the scheduled check damaged an object that no restore needs

**Found by** CI: `scheduled_check_reports_and_replaces_each_kind_of_lost_object` timed out until "the damage in changes/1 is reported".

**Cause.** The test took any new object for that of its entry. If the entry's commit was slow, the schema's records were
compacted first. They can precede the first base, so the check rightly ignored their damage.

**Fix.** The test waits until the archive has the entry, and then for the compaction. Its limits and assertions are unchanged.

**Test.** With a temporary delay of 3 s before the first entry, 6 of 6 runs failed without that wait, and none of 4 with it.
