# The capacity check ignored the busiest database

**Found by** the runs of ten cells, where each cell had 7 compute nodes per zone and its busiest tenant fell behind on one of them.

**Symptom.** `celldb plan --databases 1 --data-gib 100 --requests-per-second 40000` printed a pool, and `celldb config check` accepted it. One owner serves a fraction of that rate.

**Cause.** Every limit divided the cell's demand by the nodes of a role.

**Fix.** `busiest_database.rs` compares one rate with one event loop. `plan` estimates that rate by Zipf's law unless it is given, and prints it as a setting. `config check` and `config apply` refuse a setting, or a mean rate, above the limit.

The limit is not in the cell map. It depends on no node count, so no later change of the map can violate it, and a field there would have changed a stored format. Without the setting, the estimate for a full cell gives only a warning: a refusal would stop `config apply` for existing cells that are far from full.

**Tests.** `refuses_plan_whose_busiest_database_exceeds_one_owner` and `refuses_configuration_whose_busiest_database_exceeds_one_owner`.
