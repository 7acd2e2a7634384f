# A staged page was read as a trunk of the free list

**Found by** the independent tester of storage (a model), who suspected it from the code.

**Symptom.** In a test of the page store, a large transaction's snapshot returned zeros for a page that it still used. It has not been seen through SQL, where it needs row data that looks like page numbers.

**Cause.** A commit does not preserve a page that is a leaf of the first trunk in every open snapshot. A large transaction may have reserved its own snapshot's first trunk and staged rows into it, and those rows were then decoded as the list of leaves.

**Fix.** No page counts as unused while any snapshot has reserved pages.

**Cost.** Beside a large transaction or DDL, a commit fetches the uncached free pages that it overwrites. This was not measured.

**Test.** `preserves_page_that_staged_data_lists_like_a_trunk`, in the engine.
