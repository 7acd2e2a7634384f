# Scrubbing reported damaged pages as verified

**Found by** the independent tester of storage (a model).

**Symptom.** After one bad block, a replica repaired half of the affected pages, and `status --wait --verified` succeeded. The loss of a zone and one more node then lost those rows.

**Cause.** A step read 256 pages and moved the cursor past them, but a group held at most 128 repairs, and dropped the rest silently. A page copy cleared all pending repairs in the same way.

**Fix.** The limit does not apply to pages that scrubbing finds. Scrubbing pauses at 64 pending repairs, so the excess is one step. A copy that starts while repairs are pending, or during a step, makes the group unverified and starts its first pass again.

**Tests.** `reports_verified_pages_only_after_repairing_all_damaged_ones` and `finds_damaged_pages_again_after_a_copy`, in the page service's suite.
