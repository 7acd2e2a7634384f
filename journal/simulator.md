# Simulator, model check and mutations

## Problem

The protocol had been reasoned about, and had never run. Its dangerous cases need three or four faults in a particular order, which tests with real processes almost never produce.

## Choices

The state machines take messages and ticks and hand out disk jobs, so a plain loop drives them. A simulated async runtime such as turmoil or madsim would add nothing, and was not tried. Steps of 5 ms batch each node's inputs. A run of about 7 simulated seconds takes 30 to 80 ms on one core, depending on the machine's load.

Each run enables a random subset of the faults, and storage limits are tiny, so that recycling, eviction and page copies happen in every run.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| First 500 seeds | Two attempts at one repair need not intersect: each takes three old promises and writes to four new members. The first announced its tail as committed and the second replaced it, so **replicas diverged**. | A repair commits nothing. |
| Model check, 3 members | A new member acknowledged a repair's copy, lost its disk, and recovered from old members that then let the old owner commit once more. **That write was lost.** By reasoning, six members need two lost disks for it. 100,000 seeds had not found it. | A recovery counts only peers that have closed the earlier generations. |
| 1 seed in 100,000 | A failed read turned a record into a hole. The disk then worked again, and **the only copy was gone**. | A read error stops the node. |
| First 500 seeds | A map owner stopped between committing a change and publishing it. Its successor saw the repair as finished and nobody else did. | A new owner publishes what it reads. |
| 9 seeds in 10,000 | A member that was enlisted while down looked like a lost disk, so cold starts within the budget never ended. | A flag records that the disk lists all its groups. |
| 4 seeds in 10,000 | A page copy could not use a former member's older pages. | See [page-files.md](page-files.md). |
| 1 seed in 30,000 | A former member held the only copy of a committed record in its tail, and would not supply it. | Requests carry the requester's epoch history. |
| 2 seeds in 100,000 | A former member restarted with pages ahead of its log, and could never finish replay. | Former members keep applying until they are removed. |

Six of the eight involve former or new members: the state between two replica sets deserved more suspicion than takeover did.

The first fix for the last one let former members backfill their holes. Another seed showed pages ahead of even the stored commit LSN, and the fix was replaced.

## Wrong guesses about the tests

- **Independent random faults are enough.** 100,000 seeds passed, yet the 200 fixed ones also passed with recovery after a restart removed altogether. Losing a write needs two lagging members, lost disks and a delayed survivor at once. One compound fault that arranges this made the fixed seeds catch it. The next 100,000 seeds then found the two rarest bugs above.
- **Four members are the right small model.** They have the structure of six, but their write quorums overlap in two, which hides any single lost disk. Three members are the sharper test of recovery.
- **A reduction is harmless if it is sound for the correct code.** Dropping requests that a replica would refuse saved a third of the states, and hid the removal of the check that refuses barriers. With that reduction, one repair on six members (12,632,668 states) and two attempts on four (4,998,476) had no violation. They were not completed without it.
- **Depth-first search is as good.** With fencing removed it ran for over six minutes without reaching a violation a few steps deep. The search is now breadth first.

Runs that did not finish: a disk loss on six members (stopped after 15 minutes), and repair with a disk loss on four (43 minutes of CPU time).

## Removing each rule

`crates/simulator/mutations/run.py` patches a copy of the source and runs the tests. A test fails for each of the 69 rules. Of the 47 protocol rules, the 200 fixed seeds catch 21 and the small model checks 15; 20 are caught only by a scenario. Random search is no substitute for directed tests. The rows come from several runs, a few commits apart, and what the fixed seeds catch varies with any change.

| Removed rule | Fixed seeds fail | Model check fails | Other failed tests |
|---|---|---|---|
| Fencing: a replica refuses lower epochs | yes | yes | `barrier_of_replaced_owner_is_not_confirmed` and 5 more |
| Fencing: a Prepare is a promise | yes | yes | `old_writer_cannot_complete_quorum_after_takeover_has_read_log` and 2 more |
| Fencing: a generation in the map is a promise | yes |  | `cold_start_counts_member_that_was_enlisted_while_down` and 2 more |
| Fencing: a reply waits for its fdatasync | yes |  | `acknowledged_write_survives_power_loss_everywhere_and_one_truncated_replica` and 5 more |
| Fencing: a process never reuses an epoch | yes |  | `owner_that_restarts_before_its_timeout_takes_new_epoch` and 1 more |
| Fencing: the write quorum is four of six | yes | yes | `acknowledgement_of_lost_disk_does_not_complete_quorum` and 2 more |
| Reads: the gate waits for a round |  | yes | `barrier_of_replaced_owner_is_not_confirmed` and 3 more |
| Reads: the gate waits for the commit | yes |  | `acknowledged_write_survives_power_loss_everywhere_and_one_truncated_replica` and 2 more |
| Reads: a reply confirms only its own round | yes | yes | `barrier_of_replaced_owner_is_not_confirmed` and 2 more |
| Reads: a barrier is checked against the promise |  | yes | `barrier_of_replaced_owner_is_not_confirmed` |
| Takeover: logs rank by epoch before length |  | yes | `repair_ranks_logs_by_last_record` |
| Takeover: adopted records commit only with the marker |  |  | `adopted_records_commit_only_with_marker` |
| Takeover: a replica cuts its divergent tail | yes | yes | `cut_records_never_return_after_disk_error_at_any_step` and 2 more |
| Takeover: the cut reaches the disk | yes |  | `cut_records_never_return_after_disk_error_at_any_step` and 1 more |
| Takeover: a replica skips only committed records | yes |  | `commits_become_visible_in_log_order` and 1 more |
| Restart: a replica recovers before it votes | yes | yes | `acknowledgement_of_lost_disk_does_not_complete_quorum` and 14 more |
| Restart: recovery needs three voting peers | yes | yes | `group_stops_instead_of_serving_shorter_history_past_fault_budget` and 4 more |
| Restart: recovery adopts the highest promise |  | yes | `recovery_restores_promise_that_has_no_records_yet` |
| Restart: recovery adopts the highest log | yes | yes | `cold_start_needs_four_members_after_grace_period` and 3 more |
| Restart: recovery uses only peers in its generation |  |  | `new_member_recovers_only_from_peers_that_have_closed_old_generation` |
| Restart: recovery discards replies of superseded boots |  |  | `reply_of_lost_disk_does_not_complete_recovery` |
| Restart: an election discards promises of superseded boots |  | yes | `promise_of_lost_disk_does_not_complete_election` |
| Restart: a writer discards earlier acknowledgements of a superseded boot |  | yes | `acknowledgement_of_lost_disk_does_not_complete_quorum` |
| Restart: a writer ignores late acknowledgements of a superseded boot |  |  | `acknowledgement_of_lost_disk_does_not_complete_quorum` |
| Restart: the map is read by quorum first |  |  | `confirmations_queued_during_pause_do_not_confirm_later_read` and 1 more |
| Cold start: it waits for all members first | yes |  | `cold_start_waits_for_all_members_and_tolerates_three_rollbacks` |
| Cold start: it needs four responders |  |  | `cold_start_needs_four_members_after_grace_period` |
| Cold start: an empty disk does not count |  |  | `cold_start_does_not_count_damaged_disks` and 4 more |
| Cold start: a provably old disk does not count |  |  | `cold_start_does_not_count_provably_old_disks` |
| Cold start: a damaged disk does not count |  |  | `cold_start_does_not_count_damaged_disks` |
| Cold start: a group absent from an empty disk is lost |  |  | `cold_start_does_not_take_empty_disk_for_one_that_never_had_group` and 1 more |
| Cold start: a group absent from an intact disk is not lost |  |  | `cold_start_counts_member_that_was_enlisted_while_down` |
| Repair: it seals three old members | yes | yes | `repair_uses_each_set_own_quorum` and 1 more |
| Repair: it copies to four new members |  |  | `repair_uses_each_set_own_quorum` |
| Repair: it commits nothing |  |  | `second_repair_attempt_may_replace_tail_of_first` |
| Repair: a removed member keeps its data | yes |  | `former_member_supplies_record_that_it_does_not_know_to_be_committed` and 1 more |
| Repair: backfill supplies only committed records |  |  | `replica_does_not_supply_divergent_tail` |
| Repair: backfill supplies a matching tail |  |  | `former_member_supplies_record_that_it_does_not_know_to_be_committed` |
| Repair: a former member keeps its pages current |  |  | `former_member_keeps_its_pages_current` |
| Map: a change is published after it commits | yes |  | `new_map_owner_publishes_change_that_its_predecessor_committed` |
| Map: a new owner publishes the map | yes |  | `new_map_owner_publishes_change_that_its_predecessor_committed` |
| Truncation: it needs checkpoints in three zones | yes |  | `log_is_not_truncated_while_new_page_replica_lacks_pages` and 1 more |
| Fetch: a replica refuses a fenced epoch |  |  | `replica_refuses_fetch_of_fenced_epoch` |
| Fetch: the epoch is checked again after the wait |  |  | `replica_refuses_fetch_of_fenced_epoch` |
| Fetch: min_lsn is at least the marker | yes |  | `acknowledged_write_survives_power_loss_everywhere_and_one_truncated_replica` and 7 more |
| Fetch: the owner verifies the checksum |  |  | `owner_discards_damaged_page_and_page_of_later_owner` |
| Fetch: the owner refuses a page of a later owner |  |  | `owner_discards_damaged_page_and_page_of_later_owner` |

The storage rules run against the tests of `crates/storage`.

| Removed rule | Failed tests |
|---|---|
| WAL: a flush syncs | `flushes_all_groups_with_one_write_and_one_sync` and 5 more |
| WAL: a failed sync is final | `never_flushes_after_failed_sync` |
| WAL: recovery syncs the last frame | `makes_recovered_state_durable_after_error_at_every_operation` |
| WAL: recovery rewrites the last frame | `makes_recovered_state_durable_after_error_at_every_operation` |
| WAL: a frame after a bad one means damage | `never_returns_wrong_record_after_bit_flip` and 2 more |
| WAL: a missing segment means damage | `detects_short_and_missing_segment` |
| WAL: a recycled segment's old frames are invalid | `copies_forward_without_delay_once_log_is_large` and 6 more |
| WAL: a replaced record never returns | `does_not_restore_replaced_record_when_replacement_is_damaged` and 1 more |
| WAL: a segment's name is durable before its use | `matches_model_across_power_losses` and 2 more |
| WAL: copying forward skips removed records | `makes_recovered_state_durable_after_error_at_every_operation` and 2 more |
| WAL: a read verifies each record | `turns_damaged_record_into_hole_on_read_and_on_scrub` |
| Pages: a fetch waits for min_lsn | `fetch_waits_for_min_lsn_until_timeout` |
| Pages: a damaged page is not served | `copies_from_busy_peer_with_power_loss_at_every_operation` and 6 more |
| Pages: a page ahead of applied_lsn is not served | `copies_from_busy_peer_with_power_loss_at_every_operation` and 3 more |
| Pages: a checkpoint writes the dirty pages | `copies_from_busy_peer_with_power_loss_at_every_operation` and 4 more |
| Pages: a checkpoint syncs the pages first | `copies_from_busy_peer_with_power_loss_at_every_operation` and 4 more |
| Pages: a loaded manifest is made durable | `keeps_checkpoint_after_error_at_every_operation` |
| Pages: an old page file is detected | `starts_empty_if_page_file_is_missing_short_or_old` |
| Pages: a copy is unreadable until it is complete | `copies_from_busy_peer_with_power_loss_at_every_operation` and 1 more |
| Pages: a copy continues from its oldest reply | `finishes_copy_from_peer_that_no_longer_applies` |
| Pages: a repair keeps later changes | `repairs_page_that_changes_faster_than_peer_answers` |
| WAL: a read error discards nothing | `stops_without_discarding_records_after_read_error` |

## Two checks that had been narrowed

The model check of an added member with a disk loss had been deleted. Breadth first, it exceeds 12 GB. Depth first, it ends in 84 MB and 357 s of CPU time, with no violation in 7,058,538 states, so it runs with the tests again. A violation is searched a second time, breadth first, for a short path.

The backlog between two slow nodes had been removed after a timeout. Restored as it was, it failed 1 of 2,000 seeds. That run made steady progress, but each message took twice the delay from which the limit is computed. Both directions now have a backlog, of that delay each, under the same limit.
