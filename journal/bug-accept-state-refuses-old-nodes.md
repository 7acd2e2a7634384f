# `accept-state` refused a recoverable cell of the previous release

**Found by** an independent tester (a model) of the operator's tools. It was a regression of [the check of the pages](bug-accept-state-excludes-last-pages.md).

**Symptom.** The nodes were old, the command was new, and two snapshots were later than the rest. The command advised a rebuild, and the old command then recovered every row.

**Cause.** An old node sends no inventory, so the command estimated one from `applied_lsn`. Such a node loads no pages until it has the cell map, and the missing value counted as missing pages.

**Fix.** An old node's status counts as an inventory only if it has the map and no holes. Otherwise the group needs three logs, as in that release. Pages that are still loading now give the advice to run the command again, not to rebuild.

**Test.** `node_of_earlier_release_lacks_pages_only_if_it_has_the_map`.
