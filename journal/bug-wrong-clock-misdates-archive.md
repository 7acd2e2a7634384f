# One wrong clock misdated and expired backups

**Found by** the independent tester of environmental assumptions (a model).

**Symptom.** With one log node's clock 10 minutes off for 12 s, restores by time returned another state with status 0. With it 40 days behind, the next check deleted bases and deleted databases inside the window.

**Cause.** Each writer stamped batches, bases and deletions with its own clock.

**Fix.** Every poll and every base reads the clocks of the log nodes, and takes the median. The local clock is used only if it lies within the bounds that the replies' delays give. A head's time never decreases unnoticed. If the median goes back, the store's clock decides: rounds wait if it agrees with the head, and otherwise the head records the times that repeat, which no restore by time or expiry then relies on.

**Failed attempt.** The first fix took the median of the first five replies. A second independent tester (a model) showed that the writer's own zone replies first, so three wrong clocks decided: slow ones misdated bases, and fast ones made a day unrestorable. A reading now waits until the missing replies cannot move the median by more than 1 s, and a base gets no time below the head's. `clock::tests::outvotes_wrong_zone_that_replies_first` in `crates/archive` shows the first rule.

**Large cells.** That rule took any five log nodes for a majority, although one zone of the planned cell has 13. A model found it while it searched for code that takes every log node for a member of the map. With 12 wrong clocks in one zone, ten minutes were not restorable by time. Only the map's members now count, also for the agreement on a store and for the newest map. `ignores_wrong_clocks_of_a_zone_with_many_log_nodes` shows it.

**A jump ahead of most clocks** got into the heads. After their return, every time up to the wrong reading was refused and nothing expired: for 400 days after a jump of 400 days. A node now has no reading while the median is over a minute ahead of its monotonic clock's prediction, and the store's clock is within 20 s of that prediction. Backups pause meanwhile, and the samples make up for the rounds. Dating commits by the prediction instead would be wrong if the cell's clocks had been slow together with the store's, and had just been corrected.

A node that starts with the wrong clocks has no prediction. It sees what it would see after a long outage beside a store whose clock is slow, where backups must continue, so that case remains. Narrowing the refused range needs LSNs beside the times in every head, base and deletion, and was not built.

**Rejected.** A writer that resigns when it disagrees with the store would let one wrong clock on a file server stop all backups. Clamping times to the previous head's is wrong after a step forward: commits of the present would seem to lie in the future.

**Cost.** One more message to each member of the map per poll, and two per base. Concurrent callers share a request, because 600 new databases otherwise kept the polls waiting. Backups pause while no majority of them answers and agrees.

**Tests.** `restore::clocks`, in `crates/celldb/tests/operations`, which offsets the clocks of real processes.
