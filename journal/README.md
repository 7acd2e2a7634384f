# Journal

One file per design decision or bug: the problem, the options with their figures, and what failed. An entry describes the
commit at which it was written. The [manual](../README.md#documentation) describes today's product.

Where the code of an entry is gone, a mark names the design that it belonged to. "Partly" means that the decision still
holds, and that some of the entry's mechanisms or figures do not.

| Mark | Removed design | Replaced by |
|---|---|---|
| SQLite | SQLite as planner, executor and B-tree writer, and the lowering of queries to its SQL. Only its page format remains | [The planner](planner.md), [the executor](executor.md), [native B-trees](page-splits.md) |
| guards | Refusals and repeated calls where SQLite evaluated side effects in another order than PostgreSQL | [Writes that pull one row at a time](native-writes.md) |
| replay | An overlay of pages per transaction, and the replay of its statements after each other commit | [Row-level transactions](row-transactions.md), [drafts](drafts-and-commits.md) |
| ordering rules | The analysis of a transaction's SQL, to decide whether its early ids and times could misorder a ledger | [One rule](single-ordering-rule.md) |
| eager portals | Cursors and portals that computed all their rows at once | [Suspended executions](executor.md) |
| samples | Dating commits by the log nodes' samples of their logs | [Times in the records](record-times.md) |
| prediction | The gateway's prediction of a driver's evictions from its statement cache | [A promise per request](bug-driver-request-hides-commit.md) |

## Designs

### Replication and failover

| Entry | Subject | Gone |
|---|---|---|
| [log-per-group](log-per-group.md) | One log per placement group, not per database | |
| [restart-and-repair](restart-and-repair.md) | Voting after a restart; changing a replica set | |
| [map-membership](map-membership.md) | The cell map's own members | |
| [directory-identity](directory-identity.md) | Whose data a directory holds | |
| [rollback-evidence](rollback-evidence.md) | Stopping on missing or contradictory evidence | |
| [forked-replicas](forked-replicas.md) | Continuing a rolled-back cell only on proof | |
| [read-leases](read-leases.md) | A read barrier or leases | |
| [takeover](takeover.md) | The phases of a failover, beside a naive one | |
| [failure-timeout](failure-timeout.md) | How short detection can be | |
| [warm-successors](warm-successors.md) | Successors that keep a warm cache | The experiment was removed |
| [slow-nodes](slow-nodes.md) | Moving groups away from a slow zone | |
| [gray-zones](gray-zones.md) | Lossy and flapping zones | |
| [partial-failures](partial-failures.md) | Slow and partly reachable nodes | |
| [partial-partitions](partial-partitions.md) | A gateway that is cut off from its cell | |
| [transport](transport.md) | Connections between nodes | |
| [host-names](host-names.md) | Dialling without a name server | |

### Storage

| Entry | Subject | Gone |
|---|---|---|
| [write-ahead-log](write-ahead-log.md) | A log of our own, beside raft-engine | |
| [delta-format](delta-format.md) | Byte ranges or copies in log records | The copies were removed |
| [page-files](page-files.md) | The first page store, which wrote in place | Replaced by [the page store](page-store.md) |
| [page-store](page-store.md) | A log-structured merge tree of images and patches | |
| [page-fetches](page-fetches.md) | Choosing a replica, and hedging | |
| [page-lag](page-lag.md) | Holding writes back while pages fall behind | |
| [cold-reads](cold-reads.md) | Pages and round trips per request | Partly SQLite |
| [retention](retention.md) | Keeping the log or copying pages in a long outage | |
| [full-disk](full-disk.md) | Reserves and admission on a full disk | |
| [bulk-load](bulk-load.md) | Log growth during a load | |
| [placement](placement.md) | Placement by bytes and load | |
| [disk-time](disk-time.md) | Reads per page and merges on a saturated disk | |
| [bulk-insert-prefetch](bulk-insert-prefetch.md) | Fetches of bulk inserts in batches | |
| [slow-page-replicas](slow-page-replicas.md) | Leaving and replacing a slow page replica | |

### Transactions

| Entry | Subject | Gone |
|---|---|---|
| [row-transactions](row-transactions.md) | Write sets and validated reads | |
| [row-reservations](row-reservations.md) | Bounding the retries for a busy row | |
| [increment-tags](increment-tags.md) | When the tag of an increment may leave | |
| [one-state-per-statement](one-state-per-statement.md) | Which rows, catalog and privileges a statement sees | |
| [drafts-and-commits](drafts-and-commits.md) | Private pages, commits and sequences | |
| [single-ordering-rule](single-ordering-rule.md) | One rule for sequence values and times | Partly replay |
| [page-splits](page-splits.md) | How a B-tree page splits | |
| [physical-layouts](physical-layouts.md) | Where layouts and root pages are stored | |
| [large-transactions](large-transactions.md) | Staging new pages in the log | Partly SQLite |
| [table-locks](table-locks.md) | Table locks, reserved pages and concurrent index builds | Partly SQLite and replay |
| [interactive-transactions](interactive-transactions.md) | What a reply waits for; shared increments | |
| [opened-tables](opened-tables.md) | DDL opens a table before it uses it | |
| [concurrent-transactions](concurrent-transactions.md) | Row locks above one writer | Replay |
| [discarded-runs](discarded-runs.md) | Undoing the effects of a repeated statement | Replay |

### SQL compiler

| Entry | Subject | Gone |
|---|---|---|
| [sql-parser](sql-parser.md) | A parser of our own, beside sqlparser | |
| [logical-plan](logical-plan.md) | Query blocks as the binder's output | |
| [planner](planner.md) | Costs without stored statistics | |
| [executor](executor.md) | Registers, operators and expression programs | |
| [native-writes](native-writes.md) | Modifications on the row store | |
| [query-comparison](query-comparison.md) | Finding queries that are far slower than PostgreSQL's | |
| [type-system](type-system.md) | `numeric`, stored forms and regular expressions | Partly SQLite |
| [catalog-storage](catalog-storage.md) | One row per object, shared by hash | Partly SQLite |
| [migrated-tenants](migrated-tenants.md) | Memory and DDL with large schemas | |
| [stored-expressions](stored-expressions.md) | The stored text of defaults, checks and indexes | |
| [bound-definitions](bound-definitions.md) | Binding a definition once | |
| [sql-coverage](sql-coverage.md) | Choosing which SQL to add | Partly SQLite |
| [sql-execution](sql-execution.md) | Queries in SQLite, writes in Rust | SQLite |
| [index-use](index-use.md) | Keeping SQLite's planner useful | SQLite |
| [query-plans](query-plans.md) | Rewrites for plans that grew too fast | SQLite |
| [subplans](subplans.md) | How often an expression runs | SQLite |
| [row-costs](row-costs.md) | The cost per row of large queries | SQLite |
| [daily-workloads](daily-workloads.md) | Reports and loads beside PostgreSQL | SQLite |

### SQL features

| Entry | Subject | Gone |
|---|---|---|
| [schemas](schemas.md) | Search paths, temporary objects and notifications | |
| [procedural-code](procedural-code.md) | An interpreter for functions and triggers | Partly SQLite and guards |
| [procedure-commits](procedure-commits.md) | `COMMIT` in a procedure | |
| [roles](roles.md) | Roles, privileges and row security | |
| [partitions](partitions.md) | Partitioned tables | |
| [inverted-indexes](inverted-indexes.md) | GIN and exclusion constraints on B-trees | |
| [change-feed](change-feed.md) | Logical replication from a tree in the database | |

### Sessions and clients

| Entry | Subject | Gone |
|---|---|---|
| [exactly-once-sessions](exactly-once-sessions.md) | Receipts and resumable replies | |
| [proxy](proxy.md) | Resuming a session through another gateway | |
| [client-timeouts](client-timeouts.md) | How soon a client leaves a dark gateway | |
| [url-timeouts](url-timeouts.md) | The limits of TCP's timeouts | |
| [reconnect-storms](reconnect-storms.md) | The queue of logins | |
| [credentials](credentials.md) | Two valid passwords for one user | |
| [session-costs](session-costs.md) | The cost of gateways and sessions | |
| [session-transfers](session-transfers.md) | Moving an open session to another gateway | |

### Load and isolation

| Entry | Subject | Gone |
|---|---|---|
| [batching-policy](batching-policy.md) | One policy for rounds, flushes and polls | |
| [batching](batching.md) | The first batching | Replaced by [one policy](batching-policy.md) |
| [overload](overload.md) | Admission by delay | |
| [ownership-by-load](ownership-by-load.md) | Shedding groups, and choosing successors | |
| [placement-by-demand](placement-by-demand.md) | Placement by demand and by the nodes' speed | |
| [admission-batches](admission-batches.md) | Transactions per turn, against the neighbours' latency | |
| [link-thread](link-thread.md) | Sockets on a second thread | |
| [packets](packets.md) | Packets per request, and fewer slow rounds | |
| [owner-thread](owner-thread.md) | The CPU time of a busy owner | |
| [tenant-isolation](tenant-isolation.md) | One abusive tenant | |
| [shared-limits](shared-limits.md) | Pools that databases share | Partly SQLite |
| [cell-isolation](cell-isolation.md) | One cell's fault and another's p99 | |
| [quarantine](quarantine.md) | Finding the database that crashes its owners | |
| [worker-threads](worker-threads.md) | Long computations off the event loop | Partly SQLite |
| [statement-limits](statement-limits.md) | Yielding inside one statement | Partly SQLite |
| [reader-threads](reader-threads.md) | Look-ups on a shared page table | |
| [hot-tenant](hot-tenant.md) | One busy database, and the first reader thread | Replay. The reader was [replaced](reader-threads.md) |
| [growth-audit](growth-audit.md) | Finding work that grows faster than its input | |
| [memory-audit](memory-audit.md) | Comparing allocated and charged memory | |
| [large-commit-and-starved-request](large-commit-and-starved-request.md) | Two stalls that remain | |

### Operations

| Entry | Subject | Gone |
|---|---|---|
| [control-and-router](control-and-router.md) | Control without state, and routers | |
| [http-api](http-api.md) | Tokens and idempotency keys | |
| [moves](moves.md) | Moves between cells | |
| [archive](archive.md) | Who makes the backups | Partly samples |
| [archive-format](archive-format.md) | Histories, one writer, and incremental bases | Partly samples |
| [record-times](record-times.md) | Dating each commit | |
| [format-versions](format-versions.md) | Upgrades without a restart of the cell | |
| [rolling-restart](rolling-restart.md) | How much to restart at once | |
| [certificates-and-alerts](certificates-and-alerts.md) | Renewal, and alerts that outlive control | |
| [export-and-status-page](export-and-status-page.md) | Export as an ordinary client; the status page | |
| [import-and-database-settings](import-and-database-settings.md) | Import, a database's settings, and case mapping | |
| [import-differences](import-differences.md) | Naming what differs from the source | |
| [live-import](live-import.md) | Importing while the source serves | |
| [fleet-migrations](fleet-migrations.md) | One schema change in 40,000 databases | |
| [usage](usage.md) | Usage counters and suspension | |
| [release-build](release-build.md) | Profile-guided optimization | |

### Measurements

| Entry | Subject | Gone |
|---|---|---|
| [load-generator](load-generator.md) | A client that verifies every answer | |
| [time-breakdown](time-breakdown.md) | Where the time of a load, a sale and a failover goes | |
| [region](region.md) | Ten cells on separate machines | |
| [native-engine-cost](native-engine-cost.md) | The sale on the native engine | |
| [engine-cost](engine-cost.md) | The first engine's cost per request and takeover | SQLite |
| [baseline](baseline.md) | The first figures with cached data | Of the first page store and SQLite |
| [cold-baseline](cold-baseline.md) | The first figures with cold data | Of the first page store and SQLite |
| [cold-peak](cold-peak.md) | The full cold cell on one machine: where the time goes, and the disk as its limit | |
| [cost-of-safety-fixes](cost-of-safety-fixes.md) | The sale and interactive transactions, before and after the fixes of the fourth release's bugs | |
| [cold-measurements](cold-measurements.md) | The second page store on one machine | Partly SQLite |

### Testing

| Entry | Subject | Gone |
|---|---|---|
| [table-layout-audit](table-layout-audit.md) | The suites on partitioned and wide tables | |
| [simulator](simulator.md) | The simulator, the model check and mutations | |
| [history-checker](history-checker.md) | Checking histories for strict serializability | |
| [concurrency-test](concurrency-test.md) | A model for concurrent transactions | Partly replay |
| [history-checks-on-row-transactions](history-checks-on-row-transactions.md) | That model on the native engine | |

## Bugs

Each entry has the symptom, the cause and the fix. What it calls open may have been fixed since: the README lists
[the defects that are open now](../README.md#known-issues).

### Bugs: replication and failover

- **Slow disks, pauses and members**:
  [accept-state-refuses-old-nodes](bug-accept-state-refuses-old-nodes.md),
  [drain-aborts-short-transactions](bug-drain-aborts-short-transactions.md),
  [full-disk-ends-migrating-sessions](bug-full-disk-ends-migrating-sessions.md),
  [lossy-zone-slows-direct-clients](bug-lossy-zone-slows-direct-clients.md),
  [pause-ends-lock-holders](bug-pause-ends-lock-holders.md),
  [slow-page-disk-delays-payments](bug-slow-page-disk-delays-payments.md),
  [slow-page-disk-fills-logs](bug-slow-page-disk-fills-logs.md),
  [substitute-cannot-be-removed](bug-substitute-cannot-be-removed.md)
- **Forks and outdated maps**:
  [forks-need-a-second-acceptance](bug-forks-need-a-second-acceptance.md),
  [acceptance-keeps-the-old-incarnation](bug-acceptance-keeps-the-old-incarnation.md),
  [interrupted-acceptance-is-refused](bug-interrupted-acceptance-is-refused.md),
  [forked-former-member-sends-pages](bug-forked-former-member-sends-pages.md),
  [early-acceptance-has-no-effect](bug-early-acceptance-has-no-effect.md),
  [stale-owner-recreates-deleted-database](bug-stale-owner-recreates-deleted-database.md),
  [lost-copy-is-activated](bug-lost-copy-is-activated.md),
  [lossy-zone-cuts-off-gateway](bug-lossy-zone-cuts-off-gateway.md),
  [forked-replica-sends-pages](bug-forked-replica-sends-pages.md),
  [fork-precedes-truncation](bug-fork-precedes-truncation.md),
  [current-disks-count-as-rolled-back](bug-current-disks-count-as-rolled-back.md)
- **Rollbacks and appends**:
  [accept-state-excludes-last-pages](bug-accept-state-excludes-last-pages.md),
  [accept-state-forks-log](bug-accept-state-forks-log.md),
  [append-follows-moved-to](bug-append-follows-moved-to.md),
  [excluded-zone-locks-out-cell](bug-excluded-zone-locks-out-cell.md),
  [full-disk-blocks-quorum](bug-full-disk-blocks-quorum.md),
  [imports-have-no-log-budget](bug-imports-have-no-log-budget.md),
  [rollback-reuses-database-ids](bug-rollback-reuses-database-ids.md),
  [termination-ignores-failed-append](bug-termination-ignores-failed-append.md)
- **Cold starts and restarts**:
  [reboot-waits-for-lost-zone](bug-reboot-waits-for-lost-zone.md),
  [cold-start-counts-removed-member](bug-cold-start-counts-removed-member.md),
  [disk-counter-stands-still](bug-disk-counter-stands-still.md),
  [empty-members-start-new-group](bug-empty-members-start-new-group.md),
  [old-disks-agree-in-cold-start](bug-old-disks-agree-in-cold-start.md),
  [restart-needs-map-owner](bug-restart-needs-map-owner.md),
  [restarts-wait-for-new-machine](bug-restarts-wait-for-new-machine.md),
  [upgrade-adopts-pages-of-clone](bug-upgrade-adopts-pages-of-clone.md)
- **Repairs and changes of members**:
  [map-addition-backoff](bug-map-addition-backoff.md),
  [owner-waits-after-fast-repair](bug-owner-waits-after-fast-repair.md),
  [rebalance-ends-transactions](bug-rebalance-ends-transactions.md),
  [repair-drops-last-page-replica](bug-repair-drops-last-page-replica.md),
  [second-member-change-is-unannounced](bug-second-member-change-is-unannounced.md),
  [withdrawn-member-change-pauses-group](bug-withdrawn-member-change-pauses-group.md)
- **Slow and partly failed nodes**:
  [changing-paths-keep-clients](bug-changing-paths-keep-clients.md),
  [dial-needs-unused-port](bug-dial-needs-unused-port.md),
  [hung-page-disk-fills-logs](bug-hung-page-disk-fills-logs.md),
  [partial-faults-look-healthy](bug-partial-faults-look-healthy.md),
  [scratch-disk-failure-keeps-groups](bug-scratch-disk-failure-keeps-groups.md),
  [short-link-faults-cut-off-gateway](bug-short-link-faults-cut-off-gateway.md),
  [stalled-log-reader-blocks-node](bug-stalled-log-reader-blocks-node.md),
  [stalled-node-replaced-before-its-report](bug-stalled-node-replaced-before-its-report.md),
  [starved-owner-keeps-groups](bug-starved-owner-keeps-groups.md)
- **Drains and handoffs**:
  [drain-never-forces-handoff](bug-drain-never-forces-handoff.md),
  [handoff-loses-lastval](bug-handoff-loses-lastval.md),
  [handoff-misses-session-state](bug-handoff-misses-session-state.md),
  [migration-ends-lock-waiter](bug-migration-ends-lock-waiter.md),
  [move-restarts-timeouts](bug-move-restarts-timeouts.md),
  [now-moves-after-drain](bug-now-moves-after-drain.md),
  [saturated-owner-retries-handoff-rarely](bug-saturated-owner-retries-handoff-rarely.md),
  [waiting-listeners-block-migration](bug-waiting-listeners-block-migration.md)

### Bugs: storage

- **Size limits**:
  [slot-refuses-delete-at-size-limit](bug-slot-refuses-delete-at-size-limit.md),
  [temporary-files-fill-shared-disk](bug-temporary-files-fill-shared-disk.md)
- **Full disks**:
  [drop-uses-emergency-space](bug-drop-uses-emergency-space.md),
  [full-disk-refuses-drop](bug-full-disk-refuses-drop.md),
  [load-stops-other-tenants](bug-load-stops-other-tenants.md),
  [load-uses-space-of-outage](bug-load-uses-space-of-outage.md),
  [page-replica-fills-disk](bug-page-replica-fills-disk.md),
  [refused-commits-in-healthy-cell](bug-refused-commits-in-healthy-cell.md),
  [replay-stops-inside-commit](bug-replay-stops-inside-commit.md)
- **Damage and freed space**:
  [ddl-restarts-reclamation](bug-ddl-restarts-reclamation.md),
  [log-follows-path-to-other-mount](bug-log-follows-path-to-other-mount.md),
  [scrubbing-drops-repairs](bug-scrubbing-drops-repairs.md),
  [staged-page-read-as-trunk](bug-staged-page-read-as-trunk.md),
  [takeover-forgets-freed-pages](bug-takeover-forgets-freed-pages.md),
  [unreadable-sector-stops-node](bug-unreadable-sector-stops-node.md)
- **Fetches**:
  [fetch-livelock](bug-fetch-livelock.md),
  [overload-copies-fetches](bug-overload-copies-fetches.md),
  [oversized-prefetch](bug-oversized-prefetch.md),
  [read-ahead-evicts-its-window](bug-read-ahead-evicts-its-window.md)

### Bugs: backup and restore

- **Stopped backups**:
  [archive-error-hides-certificate](bug-archive-error-hides-certificate.md),
  [forked-replica-stops-backups](bug-forked-replica-stops-backups.md)
- **Moves and suspension**:
  [restores-fail-beside-moves](bug-restores-fail-beside-moves.md),
  [copies-omit-known-differences](bug-copies-omit-known-differences.md),
  [clone-escapes-suspension](bug-clone-escapes-suspension.md)
- **Lost log and inexact restores**:
  [read-outage-discards-archived-log](bug-read-outage-discards-archived-log.md),
  [restore-by-time-lacks-commits](bug-restore-by-time-lacks-commits.md),
  [restore-revives-api-tokens](bug-restore-revives-api-tokens.md),
  [role-login-fails-restore](bug-role-login-fails-restore.md)
- **The archive**:
  [archive-damage-raises-no-alert](bug-archive-damage-raises-no-alert.md),
  [archive-loses-records](bug-archive-loses-records.md),
  [full-archive-never-expires](bug-full-archive-never-expires.md),
  [full-disk-leaves-archive-gap](bug-full-disk-leaves-archive-gap.md),
  [interrupted-upload-keeps-rows](bug-interrupted-upload-keeps-rows.md),
  [returned-objects-stay-unrestorable](bug-returned-objects-stay-unrestorable.md),
  [rollback-mixes-timelines-in-archive](bug-rollback-mixes-timelines-in-archive.md),
  [slow-handshakes-stop-archiver](bug-slow-handshakes-stop-archiver.md),
  [slow-uplink-starves-archive](bug-slow-uplink-starves-archive.md)
- **Restores**:
  [errors-of-restores-during-an-upgrade](bug-errors-of-restores-during-an-upgrade.md),
  [whole-page-commit-hides-moved-copy](bug-whole-page-commit-hides-moved-copy.md),
  [restore-carries-new-format](bug-restore-carries-new-format.md),
  [database-that-moved-twice-is-not-restored](bug-database-that-moved-twice-is-not-restored.md),
  [empty-database-is-not-restorable](bug-empty-database-is-not-restorable.md),
  [restore-hides-user-schema](bug-restore-hides-user-schema.md),
  [shorter-interval-refuses-old-times](bug-shorter-interval-refuses-old-times.md),
  [times-after-move-are-refused](bug-times-after-move-are-refused.md)
- **Which database a name means**:
  [deleted-history-blocks-other-cell](bug-deleted-history-blocks-other-cell.md),
  [deleted-history-restores-earlier-namesake](bug-deleted-history-restores-earlier-namesake.md),
  [lost-heads-restore-earlier-namesake](bug-lost-heads-restore-earlier-namesake.md),
  [lost-history-restores-earlier-namesake](bug-lost-history-restores-earlier-namesake.md),
  [refusal-recommends-origin-of-move](bug-refusal-recommends-origin-of-move.md),
  [restore-selects-wrong-namesake](bug-restore-selects-wrong-namesake.md),
  [upgrade-refuses-deleted-database](bug-upgrade-refuses-deleted-database.md)
- **Clocks** (partly samples):
  [wrong-clock-misdates-archive](bug-wrong-clock-misdates-archive.md)
- **Dating commits** (gone with samples):
  [archiver-gives-up-on-samples](bug-archiver-gives-up-on-samples.md),
  [healed-partition-refuses-times](bug-healed-partition-refuses-times.md),
  [late-replies-postdate-samples](bug-late-replies-postdate-samples.md),
  [late-samples-refuse-times](bug-late-samples-refuse-times.md),
  [paused-cell-refuses-times](bug-paused-cell-refuses-times.md),
  [restarted-node-confirms-stale-map](bug-restarted-node-confirms-stale-map.md),
  [restore-lacks-old-commit](bug-restore-lacks-old-commit.md),
  [slow-clock-misdates-stop](bug-slow-clock-misdates-stop.md),
  [slow-handshake-loses-log-samples](bug-slow-handshake-loses-log-samples.md),
  [stale-samples-misdate-restore](bug-stale-samples-misdate-restore.md),
  [stopped-cell-refuses-times](bug-stopped-cell-refuses-times.md),
  [unconfirmed-members-delay-backups](bug-unconfirmed-members-delay-backups.md)

### Bugs: sessions and clients

- **Proxies, routers and streams**:
  [replaced-link-keeps-its-calls](bug-replaced-link-keeps-its-calls.md),
  [gateway-restart-fails-signal](bug-gateway-restart-fails-signal.md),
  [cancellations-block-shared-router](bug-cancellations-block-shared-router.md),
  [closed-stream-runs-sql](bug-closed-stream-runs-sql.md),
  [forwarded-cells-share-limit](bug-forwarded-cells-share-limit.md),
  [frozen-forwarder-keeps-locks](bug-frozen-forwarder-keeps-locks.md),
  [hung-consumer-keeps-slot](bug-hung-consumer-keeps-slot.md),
  [lock-holder-loses-known-result](bug-lock-holder-loses-known-result.md),
  [proxy-has-no-login-queue](bug-proxy-has-no-login-queue.md),
  [proxy-keeps-old-authority](bug-proxy-keeps-old-authority.md),
  [proxy-saturates-last-gateway](bug-proxy-saturates-last-gateway.md),
  [restart-cuts-forwarded-transactions](bug-restart-cuts-forwarded-transactions.md),
  [restart-ends-proxy-listeners](bug-restart-ends-proxy-listeners.md),
  [router-prefers-former-cell](bug-router-prefers-former-cell.md),
  [router-splits-login-messages](bug-router-splits-login-messages.md),
  [streams-end-or-ignore-cancellation](bug-streams-end-or-ignore-cancellation.md),
  [tls-handover-stalls-move](bug-tls-handover-stalls-move.md)
- **Closed clients**:
  [abandoned-request-commits-late](bug-abandoned-request-commits-late.md),
  [last-request-is-dropped](bug-last-request-is-dropped.md)
- **The change feed**:
  [feed-omits-relation-after-ddl](bug-feed-omits-relation-after-ddl.md),
  [feed-position-is-ahead-of-snapshot](bug-feed-position-is-ahead-of-snapshot.md),
  [feed-reorders-increments](bug-feed-reorders-increments.md),
  [feed-sends-object-ids](bug-feed-sends-object-ids.md),
  [first-slot-misses-commit](bug-first-slot-misses-commit.md),
  [full-disk-refuses-slot-removal](bug-full-disk-refuses-slot-removal.md),
  [handoff-frees-active-slot](bug-handoff-frees-active-slot.md),
  [incremental-snapshot-skips-table](bug-incremental-snapshot-skips-table.md),
  [lost-slot-keeps-stream-open](bug-lost-slot-keeps-stream-open.md),
  [retry-repeats-slot-change](bug-retry-repeats-slot-change.md)
- **Retries and resumptions**:
  [committed-call-gets-53300](bug-committed-call-gets-53300.md),
  [copy-retry-drops-earlier-statements](bug-copy-retry-drops-earlier-statements.md),
  [crashed-request-runs-on-second-node](bug-crashed-request-runs-on-second-node.md),
  [forgotten-termination](bug-forgotten-termination.md),
  [keepalive-breaks-copy](bug-keepalive-breaks-copy.md),
  [prepared-enum-literal-changes](bug-prepared-enum-literal-changes.md),
  [retry-hides-parameter-status](bug-retry-hides-parameter-status.md),
  [takeover-misjudges-listener](bug-takeover-misjudges-listener.md)
- **The outcome of a commit**:
  [commit-of-lost-block-reports-no-error](bug-commit-of-lost-block-reports-no-error.md),
  [deallocate-hides-lost-transaction](bug-deallocate-hides-lost-transaction.md),
  [definite-error-for-commit](bug-definite-error-for-commit.md),
  [drivers-mishandle-error-at-sync](bug-drivers-mishandle-error-at-sync.md),
  [pool-reset-hides-commit](bug-pool-reset-hides-commit.md),
  [tag-precedes-failed-commit](bug-tag-precedes-failed-commit.md),
  [timeout-ends-deferred-trigger](bug-timeout-ends-deferred-trigger.md)
- **A driver's second request** (partly prediction):
  [driver-request-hides-commit](bug-driver-request-hides-commit.md)
- **Failovers**:
  [absent-temporary-table-ends-session](bug-absent-temporary-table-ends-session.md),
  [failover-changes-transaction](bug-failover-changes-transaction.md),
  [failover-undoes-settings](bug-failover-undoes-settings.md),
  [live-read-leaks-into-next-transaction](bug-live-read-leaks-into-next-transaction.md),
  [moved-request-has-late-lsn](bug-moved-request-has-late-lsn.md),
  [reattachment-overflows-link](bug-reattachment-overflows-link.md),
  [receipt-eviction-stalls-writers](bug-receipt-eviction-stalls-writers.md),
  [receipt-omits-deferred-lock](bug-receipt-omits-deferred-lock.md),
  [replaced-owner-grants-locks](bug-replaced-owner-grants-locks.md),
  [request-waits-without-quorum](bug-request-waits-without-quorum.md),
  [retry-repeats-setval-and-notify](bug-retry-repeats-setval-and-notify.md),
  [retry-repeats-signals](bug-retry-repeats-signals.md)
- **The wire protocol**:
  [copy-error-hides-byte-order-mark](bug-copy-error-hides-byte-order-mark.md),
  [copy-ignores-cancellation](bug-copy-ignores-cancellation.md),
  [copy-is-not-retried](bug-copy-is-not-retried.md),
  [earlier-output-prevents-retry](bug-earlier-output-prevents-retry.md),
  [failed-fetch-skips-rows](bug-failed-fetch-skips-rows.md),
  [failed-reset-leaks-session](bug-failed-reset-leaks-session.md),
  [large-statement-is-not-retried](bug-large-statement-is-not-retried.md),
  [listener-pipeline-hangs](bug-listener-pipeline-hangs.md),
  [notification-overtakes-reply](bug-notification-overtakes-reply.md),
  [pipeline-undoes-concurrent-index](bug-pipeline-undoes-concurrent-index.md),
  [process-id-collision](bug-process-id-collision.md),
  [slow-pipeline-counts-as-idle](bug-slow-pipeline-counts-as-idle.md),
  [tls-cancellation](bug-tls-cancellation.md)
- **Connections and routers**:
  [frozen-gateway-hangs-clients](bug-frozen-gateway-hangs-clients.md),
  [packet-loss-ends-idle-sessions](bug-packet-loss-ends-idle-sessions.md),
  [router-keeps-ended-connections](bug-router-keeps-ended-connections.md),
  [router-refuses-cancellation-at-limit](bug-router-refuses-cancellation-at-limit.md),
  [router-serves-departed-clients](bug-router-serves-departed-clients.md),
  [slow-reader-loses-connection](bug-slow-reader-loses-connection.md)
- **Cursors** (gone with eager portals):
  [bound-portal-fails-early](bug-bound-portal-fails-early.md),
  [cursor-function-misses-later-write](bug-cursor-function-misses-later-write.md),
  [portal-runs-at-first-execute](bug-portal-runs-at-first-execute.md),
  [row-limit-drops-transaction](bug-row-limit-drops-transaction.md)

### Bugs: transactions

- **Needless waits and conflicts**:
  [code-change-stops-writers](bug-code-change-stops-writers.md),
  [compilation-reads-are-not-validated](bug-compilation-reads-are-not-validated.md),
  [deferrable-key-ignores-open-delete](bug-deferrable-key-ignores-open-delete.md),
  [dropped-partition-blocks-ddl](bug-dropped-partition-blocks-ddl.md),
  [loaded-rows-count-as-existing](bug-loaded-rows-count-as-existing.md),
  [slow-payments-outnumber-writers](bug-slow-payments-outnumber-writers.md),
  [stalled-statement-reports-corruption](bug-stalled-statement-reports-corruption.md),
  [undocumented-serialization-failures](bug-undocumented-serialization-failures.md)
- **Retries and DDL**:
  [object-name-parameter-is-not-validated](bug-object-name-parameter-is-not-validated.md),
  [rejected-value-permits-cycle](bug-rejected-value-permits-cycle.md),
  [new-enum-label-stops-writers](bug-new-enum-label-stops-writers.md),
  [new-default-rebinds-call](bug-new-default-rebinds-call.md),
  [reservations-delay-other-transactions](bug-reservations-delay-other-transactions.md),
  [new-column-rebinds-name](bug-new-column-rebinds-name.md),
  [view-replacement-deadlocks](bug-view-replacement-deadlocks.md),
  [unrelated-ddl-fails-commit](bug-unrelated-ddl-fails-commit.md),
  [retries-collapse-busy-row](bug-retries-collapse-busy-row.md)
- **Snapshots, increments and sequences**:
  [check-function-misses-own-increment](bug-check-function-misses-own-increment.md),
  [copy-mixes-snapshot-and-catalog](bug-copy-mixes-snapshot-and-catalog.md),
  [cursor-function-mixes-catalogs](bug-cursor-function-mixes-catalogs.md),
  [cursor-loses-lock-of-partition](bug-cursor-loses-lock-of-partition.md),
  [dump-mixes-two-snapshots](bug-dump-mixes-two-snapshots.md),
  [first-transaction-id-shifts-sequences](bug-first-transaction-id-shifts-sequences.md),
  [increment-credits-replaced-row](bug-increment-credits-replaced-row.md),
  [increment-stores-outdated-value](bug-increment-stores-outdated-value.md),
  [late-cursor-read-loses-update](bug-late-cursor-read-loses-update.md),
  [owner-clock-step-reorders-times](bug-owner-clock-step-reorders-times.md),
  [partitioned-ledger-loses-posting](bug-partitioned-ledger-loses-posting.md),
  [pending-increment-misses-late-index](bug-pending-increment-misses-late-index.md),
  [policy-change-escapes-validation](bug-policy-change-escapes-validation.md),
  [read-only-report-loses-snapshot](bug-read-only-report-loses-snapshot.md),
  [retry-undoes-observed-setval](bug-retry-undoes-observed-setval.md),
  [rolled-back-debit-permits-write-skew](bug-rolled-back-debit-permits-write-skew.md),
  [tags-bypass-output-gate](bug-tags-bypass-output-gate.md),
  [takeover-skips-altered-sequence](bug-takeover-skips-altered-sequence.md),
  [wide-table-skips-debit](bug-wide-table-skips-debit.md)
- **Sequences and temporary objects**:
  [currval-of-other-sequence](bug-currval-of-other-sequence.md),
  [live-temporary-table-dropped](bug-live-temporary-table-dropped.md),
  [read-only-temporary-write](bug-read-only-temporary-write.md),
  [sequence-limit-counts-restarts](bug-sequence-limit-counts-restarts.md)
- **Locks and retries** (partly replay):
  [job-claim-fails-to-serialize](bug-job-claim-fails-to-serialize.md),
  [needless-lock-waits](bug-needless-lock-waits.md),
  [open-savepoints-keep-new-pages](bug-open-savepoints-keep-new-pages.md),
  [pinned-row-lock-is-lost-silently](bug-pinned-row-lock-is-lost-silently.md),
  [pinned-transaction-delays-recovery](bug-pinned-transaction-delays-recovery.md),
  [repeated-statement-starves](bug-repeated-statement-starves.md),
  [retry-and-reader-stop-writers](bug-retry-and-reader-stop-writers.md),
  [retry-ignores-set-local-timeout](bug-retry-ignores-set-local-timeout.md),
  [retry-waits-despite-skip-locked](bug-retry-waits-despite-skip-locked.md),
  [validated-constraint-is-violated](bug-validated-constraint-is-violated.md)
- **Rebases** (gone with replay):
  [blind-locks-fail-transactions](bug-blind-locks-fail-transactions.md),
  [cold-batch-blocks-writers](bug-cold-batch-blocks-writers.md),
  [notifications-precede-replay](bug-notifications-precede-replay.md),
  [pinned-commit-writes-unlocked-rows](bug-pinned-commit-writes-unlocked-rows.md),
  [read-committed-replays-quadratically](bug-read-committed-replays-quadratically.md),
  [recorded-calls-exhaust-memory](bug-recorded-calls-exhaust-memory.md),
  [repetitions-never-end](bug-repetitions-never-end.md),
  [replay-differs-without-a-conflict](bug-replay-differs-without-a-conflict.md),
  [report-commit-stops-writers](bug-report-commit-stops-writers.md),
  [retry-and-replay-deadlock](bug-retry-and-replay-deadlock.md),
  [sleeping-function-is-refused](bug-sleeping-function-is-refused.md),
  [stable-function-misses-lock-holder](bug-stable-function-misses-lock-holder.md),
  [unrelated-ddl-stalls-copy](bug-unrelated-ddl-stalls-copy.md),
  [validation-fails-to-serialize](bug-validation-fails-to-serialize.md)
- **Lost postings and skipped credits** (gone with ordering rules):
  [early-id-guard-skips-credit](bug-early-id-guard-skips-credit.md),
  [guard-form-skips-credit](bug-guard-form-skips-credit.md),
  [indirect-order-loses-posting](bug-indirect-order-loses-posting.md),
  [local-time-guard-skips-credit](bug-local-time-guard-skips-credit.md),
  [locked-slots-lose-posting](bug-locked-slots-lose-posting.md),
  [rebase-keeps-old-sequence-value](bug-rebase-keeps-old-sequence-value.md),
  [relaxed-rules-lose-posting](bug-relaxed-rules-lose-posting.md)
- **Needless 40001** (gone with ordering rules):
  [daily-counter-gets-40001](bug-daily-counter-gets-40001.md),
  [double-entry-gets-40001](bug-double-entry-gets-40001.md),
  [explicit-nextval-posting-gets-40001](bug-explicit-nextval-posting-gets-40001.md),
  [normalized-limit-fails-payment](bug-normalized-limit-fails-payment.md),
  [running-balances-get-40001](bug-running-balances-get-40001.md),
  [two-ledgers-get-40001](bug-two-ledgers-get-40001.md),
  [unrelated-bound-gets-40001](bug-unrelated-bound-gets-40001.md)

### Bugs: SQL

- **Valid statements**:
  [large-constant-is-copied-on-event-loop](bug-large-constant-is-copied-on-event-loop.md),
  [migration-loses-history-row](bug-migration-loses-history-row.md),
  [arithmetic-hides-cancellation](bug-arithmetic-hides-cancellation.md),
  [index-misses-quantified-matches](bug-index-misses-quantified-matches.md),
  [node-forgets-map-version](bug-node-forgets-map-version.md),
  [short-rollback-is-not-detected](bug-short-rollback-is-not-detected.md),
  [binary-copy-refuses-valid-input](bug-binary-copy-refuses-valid-input.md),
  [commit-action-uses-caller-privileges](bug-commit-action-uses-caller-privileges.md),
  [reset-in-database-removes-general-setting](bug-reset-in-database-removes-general-setting.md),
  [row-cast-blocks-drop-column](bug-row-cast-blocks-drop-column.md),
  [undo-changes-new-definitions](bug-undo-changes-new-definitions.md),
  [valid-statements-fail](bug-valid-statements-fail.md)
- **Upgrades and notices**:
  [upgrade-changes-json-path](bug-upgrade-changes-json-path.md),
  [upgrade-changes-rows-and-comparisons](bug-upgrade-changes-rows-and-comparisons.md),
  [procedure-commit-stops-timer](bug-procedure-commit-stops-timer.md),
  [notices-are-dropped-silently](bug-notices-are-dropped-silently.md)
- **DDL and partitions**:
  [case-mapping-hides-partition-rows](bug-case-mapping-hides-partition-rows.md),
  [ddl-changes-table-of-running-statement](bug-ddl-changes-table-of-running-statement.md),
  [deferred-exclusion-misses-overlap](bug-deferred-exclusion-misses-overlap.md),
  [detach-escapes-deferred-check](bug-detach-escapes-deferred-check.md),
  [partition-rewrite-breaks-keys](bug-partition-rewrite-breaks-keys.md),
  [partition-trigger-stays-disabled](bug-partition-trigger-stays-disabled.md),
  [rewrite-shows-half-copied-table](bug-rewrite-shows-half-copied-table.md),
  [row-move-deletes-referencing-rows](bug-row-move-deletes-referencing-rows.md),
  [statement-trigger-misses-cascaded-rows](bug-statement-trigger-misses-cascaded-rows.md),
  [whole-row-index-is-built-from-nulls](bug-whole-row-index-is-built-from-nulls.md)
- **Values and plans**:
  [cancellation-misorders-keys](bug-cancellation-misorders-keys.md),
  [calls-that-no-postgres-plan-makes](bug-calls-that-no-postgres-plan-makes.md),
  [citext-update-skips-foreign-key](bug-citext-update-skips-foreign-key.md),
  [composite-parameter-is-text](bug-composite-parameter-is-text.md),
  [filters-change-order-and-groups](bug-filters-change-order-and-groups.md),
  [record-fields-lose-their-types](bug-record-fields-lose-their-types.md),
  [renamed-label-matches-no-row](bug-renamed-label-matches-no-row.md),
  [small-differences-in-functions](bug-small-differences-in-functions.md),
  [violation-names-wrong-schema](bug-violation-names-wrong-schema.md)
- **Privileges and policies**:
  [activity-ignores-definer](bug-activity-ignores-definer.md),
  [attach-partition-reveals-rows](bug-attach-partition-reveals-rows.md),
  [bound-statement-keeps-role](bug-bound-statement-keeps-role.md),
  [caller-disables-forced-row-security](bug-caller-disables-forced-row-security.md),
  [handler-makes-local-setting-permanent](bug-handler-makes-local-setting-permanent.md),
  [locked-out-role-resumes](bug-locked-out-role-resumes.md),
  [long-name-grants-owner](bug-long-name-grants-owner.md),
  [partition-truncate-skips-privileges](bug-partition-truncate-skips-privileges.md),
  [password-is-normalized-too-early](bug-password-is-normalized-too-early.md),
  [policy-runs-after-conditions](bug-policy-runs-after-conditions.md),
  [read-only-role-changes-sequences](bug-read-only-role-changes-sequences.md),
  [renamed-role-changes-sessions](bug-renamed-role-changes-sessions.md),
  [replace-skips-ownership](bug-replace-skips-ownership.md),
  [revoked-role-still-writes](bug-revoked-role-still-writes.md),
  [small-ddl-checks-are-missing](bug-small-ddl-checks-are-missing.md),
  [usage-of-types-is-not-checked](bug-usage-of-types-is-not-checked.md),
  [view-lock-skips-privileges](bug-view-lock-skips-privileges.md)
- **Names, types and definitions**:
  [array-limit](bug-array-limit.md),
  [commuted-arbiter-predicate](bug-commuted-arbiter-predicate.md),
  [like-copies-from-itself](bug-like-copies-from-itself.md),
  [negative-xid8](bug-negative-xid8.md),
  [old-time-literals](bug-old-time-literals.md),
  [prepared-call-keeps-cast](bug-prepared-call-keeps-cast.md),
  [qualified-name-resolves-to-namesake](bug-qualified-name-resolves-to-namesake.md),
  [rename-refused-after-insert](bug-rename-refused-after-insert.md),
  [row-argument-not-converted](bug-row-argument-not-converted.md),
  [trigger-ignores-search-path](bug-trigger-ignores-search-path.md),
  [trigger-on-generated-column](bug-trigger-on-generated-column.md),
  [upgrade-changes-stored-definitions](bug-upgrade-changes-stored-definitions.md),
  [upsert-misses-partial-index](bug-upsert-misses-partial-index.md),
  [view-over-function-loses-columns](bug-view-over-function-loses-columns.md)
- **Various differences** (partly SQLite and guards):
  [copy-shows-its-rows](bug-copy-shows-its-rows.md),
  [small-sql-differences](bug-small-sql-differences.md),
  [statements-fail-unlike-postgres](bug-statements-fail-unlike-postgres.md)
- **Lowering** (gone with SQLite):
  [call-runs-beside-constant-null](bug-call-runs-beside-constant-null.md),
  [call-runs-under-limit-zero](bug-call-runs-under-limit-zero.md),
  [common-table-evaluated-per-part](bug-common-table-evaluated-per-part.md),
  [function-runs-too-often](bug-function-runs-too-often.md),
  [incomplete-copy-leaks-schema](bug-incomplete-copy-leaks-schema.md),
  [locking-views](bug-locking-views.md),
  [many-constants-delay-cancellation](bug-many-constants-delay-cancellation.md),
  [merge-counts-skipped-row](bug-merge-counts-skipped-row.md),
  [nested-subquery-repeats-random-value](bug-nested-subquery-repeats-random-value.md),
  [nested-view-loses-order](bug-nested-view-loses-order.md),
  [output-repeats-first-setting](bug-output-repeats-first-setting.md),
  [row-number-ignores-source-order](bug-row-number-ignores-source-order.md),
  [sorted-view-takes-quadratic-time](bug-sorted-view-takes-quadratic-time.md),
  [subquery-reads-other-common-table](bug-subquery-reads-other-common-table.md)
- **Calls in the wrong order** (gone with guards):
  [buffered-check-passes-overdraft](bug-buffered-check-passes-overdraft.md),
  [buffered-source-writes-wrong-rows](bug-buffered-source-writes-wrong-rows.md),
  [constant-case-in-join-repeats-call](bug-constant-case-in-join-repeats-call.md),
  [currval-after-with-query-is-wrong](bug-currval-after-with-query-is-wrong.md),
  [currval-of-joined-subquery-is-wrong](bug-currval-of-joined-subquery-is-wrong.md),
  [function-misses-earlier-rows](bug-function-misses-earlier-rows.md),
  [handler-hides-changed-check](bug-handler-hides-changed-check.md),
  [lateral-output-has-outdated-balance](bug-lateral-output-has-outdated-balance.md),
  [limited-sort-misses-setting-of-trigger](bug-limited-sort-misses-setting-of-trigger.md),
  [repeated-check-has-side-effects](bug-repeated-check-has-side-effects.md),
  [source-calls-precede-triggers](bug-source-calls-precede-triggers.md),
  [stable-currval-misses-nextval-of-trigger](bug-stable-currval-misses-nextval-of-trigger.md),
  [trigger-reads-setting-of-later-row](bug-trigger-reads-setting-of-later-row.md),
  [unchanged-write-hides-outdated-balance](bug-unchanged-write-hides-outdated-balance.md),
  [unique-check-is-no-read](bug-unique-check-is-no-read.md),
  [write-reads-locked-row-that-trigger-changed](bug-write-reads-locked-row-that-trigger-changed.md)
- **Needless refusals and errors** (gone with guards):
  [call-beside-constant-case-is-refused](bug-call-beside-constant-case-is-refused.md),
  [covered-batch-is-refused](bug-covered-batch-is-refused.md),
  [idempotent-payment-under-limit-is-refused](bug-idempotent-payment-under-limit-is-refused.md),
  [insert-buffers-function-arguments](bug-insert-buffers-function-arguments.md),
  [insert-computes-skipped-view-column](bug-insert-computes-skipped-view-column.md),
  [locked-account-query-is-refused](bug-locked-account-query-is-refused.md),
  [repeated-upsert-is-refused](bug-repeated-upsert-is-refused.md),
  [sorted-setting-read-is-refused](bug-sorted-setting-read-is-refused.md)

### Bugs: load and isolation

- **Time and memory of one tenant**:
  [draft-file-fills-shared-disk](bug-draft-file-fills-shared-disk.md),
  [validation-is-quadratic-in-schemas](bug-validation-is-quadratic-in-schemas.md),
  [drop-owned-stalls-node](bug-drop-owned-stalls-node.md),
  [enum-sort-stalls-node](bug-enum-sort-stalls-node.md),
  [idle-reader-expires-other-snapshots](bug-idle-reader-expires-other-snapshots.md),
  [legal-allocation-counts-as-crash](bug-legal-allocation-counts-as-crash.md),
  [mixed-lock-queue-stalls-node](bug-mixed-lock-queue-stalls-node.md),
  [nested-between-is-refused-late](bug-nested-between-is-refused-late.md),
  [own-write-index-stalls-node](bug-own-write-index-stalls-node.md),
  [published-partitions-stall-node](bug-published-partitions-stall-node.md),
  [reader-workers-are-never-cancelled](bug-reader-workers-are-never-cancelled.md),
  [uncharged-session-and-plan-memory](bug-uncharged-session-and-plan-memory.md),
  [validation-stalls-node](bug-validation-stalls-node.md)
- **Saturation**:
  [survivors-pass-groups-in-circles](bug-survivors-pass-groups-in-circles.md),
  [overload-refuses-quoted-unlock](bug-overload-refuses-quoted-unlock.md),
  [full-store-rereads-log](bug-full-store-rereads-log.md),
  [cancelled-request-gets-overload-error](bug-cancelled-request-gets-overload-error.md),
  [optional-move-ends-role-session](bug-optional-move-ends-role-session.md),
  [delayed-refusal-exceeds-timeout](bug-delayed-refusal-exceeds-timeout.md),
  [slow-node-keeps-busy-tenant](bug-slow-node-keeps-busy-tenant.md),
  [queued-fetches-evict-served-pages](bug-queued-fetches-evict-served-pages.md),
  [proxy-keeps-slow-gateway](bug-proxy-keeps-slow-gateway.md),
  [overload-refuses-operator](bug-overload-refuses-operator.md),
  [busy-tenants-share-owner](bug-busy-tenants-share-owner.md)
- **Depth and size**:
  [read-filters-copy-their-arguments](bug-read-filters-copy-their-arguments.md),
  [values-exceed-depth-and-size](bug-values-exceed-depth-and-size.md)
- **Stalls and crashes**:
  [repeated-request-ends-second-node](bug-repeated-request-ends-second-node.md),
  [ignored-cancellation-checks](bug-ignored-cancellation-checks.md),
  [dropped-documents-start-threads](bug-dropped-documents-start-threads.md),
  [deadlocked-node-names-no-database](bug-deadlocked-node-names-no-database.md),
  [commit-yields-under-shared-borrow](bug-commit-yields-under-shared-borrow.md),
  [closing-file-blocks-node](bug-closing-file-blocks-node.md),
  [library-panic-aborts-node](bug-library-panic-aborts-node.md),
  [long-body-stalls-node](bug-long-body-stalls-node.md),
  [nested-row-text](bug-nested-row-text.md),
  [notification-fan-out-stalls-node](bug-notification-fan-out-stalls-node.md),
  [overload-refuses-unlock](bug-overload-refuses-unlock.md),
  [search-outlives-cancellation](bug-search-outlives-cancellation.md)
- **Memory**:
  [coroutine-stacks-exceed-mappings](bug-coroutine-stacks-exceed-mappings.md),
  [savepoints-copy-settings](bug-savepoints-copy-settings.md),
  [uncharged-notices](bug-uncharged-notices.md)
- **Plans and yields** (partly SQLite):
  [stall-test-noise](bug-stall-test-noise.md),
  [uncharged-memory-of-compute-node](bug-uncharged-memory-of-compute-node.md)

### Bugs: operations

- **Starts, cutovers and billing**:
  [crash-loses-billing-records](bug-crash-loses-billing-records.md),
  [failed-cutover-blocks-source](bug-failed-cutover-blocks-source.md),
  [import-probes-refuse-valid-source](bug-import-probes-refuse-valid-source.md),
  [short-demo-fails](bug-short-demo-fails.md),
  [starved-region-never-counts-as-started](bug-starved-region-never-counts-as-started.md)
- **Plans and upgrades**:
  [event-trigger-probe-waits](bug-event-trigger-probe-waits.md),
  [plan-ignores-busiest-database](bug-plan-ignores-busiest-database.md),
  [formats-cross-cells](bug-formats-cross-cells.md)
- **Cutovers, copies and migrations**:
  [cutover-rerun-blocks-source](bug-cutover-rerun-blocks-source.md),
  [copies-spread-role-settings](bug-copies-spread-role-settings.md),
  [copy-misresolves-stored-role](bug-copy-misresolves-stored-role.md),
  [cutover-deletes-other-keyless-row](bug-cutover-deletes-other-keyless-row.md),
  [cutover-loses-writes](bug-cutover-loses-writes.md),
  [cutover-misses-changes](bug-cutover-misses-changes.md),
  [delayed-migration-repeats-file](bug-delayed-migration-repeats-file.md),
  [dump-changes-policy](bug-dump-changes-policy.md),
  [dump-compares-citext-as-text](bug-dump-compares-citext-as-text.md),
  [export-runs-checks-as-owner](bug-export-runs-checks-as-owner.md),
  [export-with-partitions-does-not-load](bug-export-with-partitions-does-not-load.md),
  [failed-cell-blocks-control](bug-failed-cell-blocks-control.md),
  [migration-ignores-stored-defaults](bug-migration-ignores-stored-defaults.md),
  [migration-runs-down-section](bug-migration-runs-down-section.md),
  [move-back-reports-success](bug-move-back-reports-success.md),
  [parallel-restore-fires-triggers](bug-parallel-restore-fires-triggers.md),
  [printed-defaults-ignore-interval-style](bug-printed-defaults-ignore-interval-style.md),
  [repeated-rotation-does-nothing](bug-repeated-rotation-does-nothing.md),
  [second-copy-misses-own-writes](bug-second-copy-misses-own-writes.md),
  [template-copy-replaces-live-import](bug-template-copy-replaces-live-import.md),
  [tenant-settings-block-commands](bug-tenant-settings-block-commands.md),
  [valid-writes-stop-live-import](bug-valid-writes-stop-live-import.md)
- **Moves**:
  [aborted-group-move-repeats-unseen](bug-aborted-group-move-repeats-unseen.md),
  [delete-misses-moved-database](bug-delete-misses-moved-database.md),
  [dropped-forward-frees-used-name](bug-dropped-forward-frees-used-name.md),
  [forced-move-outlasts-command](bug-forced-move-outlasts-command.md),
  [forward-to-cell-that-gateways-cannot-dial](bug-forward-to-cell-that-gateways-cannot-dial.md),
  [forward-to-lost-cell-keeps-name](bug-forward-to-lost-cell-keeps-name.md),
  [full-cell-refuses-activation](bug-full-cell-refuses-activation.md),
  [idle-move-decided-without-destination](bug-idle-move-decided-without-destination.md),
  [move-aborts-gateway](bug-move-aborts-gateway.md),
  [move-prints-wrong-password](bug-move-prints-wrong-password.md),
  [paused-move-throttles-commits](bug-paused-move-throttles-commits.md),
  [rolled-back-cell-serves-moved-database](bug-rolled-back-cell-serves-moved-database.md),
  [rolled-back-source-mixes-copy](bug-rolled-back-source-mixes-copy.md)
- **Commands and status**:
  [failed-cell-delays-deletions](bug-failed-cell-delays-deletions.md),
  [concurrent-removals-empty-zone](bug-concurrent-removals-empty-zone.md),
  [control-applies-new-limit-at-once](bug-control-applies-new-limit-at-once.md),
  [disconnect-misses-idle-session](bug-disconnect-misses-idle-session.md),
  [disconnect-needs-free-connection](bug-disconnect-needs-free-connection.md),
  [long-application-name](bug-long-application-name.md),
  [new-address-fails-restart-check](bug-new-address-fails-restart-check.md),
  [printed-psql-command-unquoted](bug-printed-psql-command-unquoted.md),
  [remove-fights-rebalancer](bug-remove-fights-rebalancer.md),
  [status-overstates-health](bug-status-overstates-health.md)
- **Secrets and certificates**:
  [certs-create-replaces-authority-key](bug-certs-create-replaces-authority-key.md),
  [commands-verify-client-host](bug-commands-verify-client-host.md),
  [cut-off-gateway-accepts-revoked-password](bug-cut-off-gateway-accepts-revoked-password.md),
  [edited-pem-file-is-misread](bug-edited-pem-file-is-misread.md),
  [every-machine-has-control-secret](bug-every-machine-has-control-secret.md),
  [failed-rotation-changes-password](bug-failed-rotation-changes-password.md),
  [import-shows-password](bug-import-shows-password.md),
  [printed-url-does-not-authenticate-server](bug-printed-url-does-not-authenticate-server.md),
  [status-page-shows-names](bug-status-page-shows-names.md),
  [unreadable-key-freezes-cell-metrics](bug-unreadable-key-freezes-cell-metrics.md)
- **Import and export**:
  [dump-refreshes-other-rows](bug-dump-refreshes-other-rows.md),
  [copies-share-owner-schema](bug-copies-share-owner-schema.md),
  [export-calls-tenant-overloads](bug-export-calls-tenant-overloads.md),
  [export-does-not-load](bug-export-does-not-load.md),
  [export-rebinds-old-definitions](bug-export-rebinds-old-definitions.md),
  [exported-view-loses-schema-qualifier](bug-exported-view-loses-schema-qualifier.md),
  [import-changes-answers](bug-import-changes-answers.md),
  [import-restores-public-schema](bug-import-restores-public-schema.md)

### Bugs: tests and documents

- **The checker**:
  [checker-expects-old-failover-message](bug-checker-expects-old-failover-message.md)
- **Faulty tests**:
  [snapshot-restore-test-failed-once](bug-snapshot-restore-test-failed-once.md),
  [check-test-damages-unneeded-object](bug-check-test-damages-unneeded-object.md),
  [overload-test-ends-link](bug-overload-test-ends-link.md),
  [restore-test-counts-unarchived-deletion](bug-restore-test-counts-unarchived-deletion.md),
  [router-test-freezes-other-gateway](bug-router-test-freezes-other-gateway.md)
- **The manual**:
  [manual-contradicts-itself](bug-manual-contradicts-itself.md)
