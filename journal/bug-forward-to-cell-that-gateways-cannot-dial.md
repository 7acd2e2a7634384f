# Old URLs broke when gateways could not dial the new cell

**Found by** the independent tester of operations and that of the operator's tools (a model).

**Symptom.** Control shortened a working chain of forwards to a new cell that the first cell's gateways did not know. Two documented ways to handle a cell's secret also broke old URLs and moves. `status` said healthy each time.

**Cause.** Gateways and compute nodes dial other cells with the file that they started with, and nothing compared that file with control's.

**Fix.** Each reports keyed digests of the nodes that it would dial in every cell. Control begins a move only if the source's running nodes know the destination, and shortens a chain only if every gateway confirms the target. A gateway that cannot dial the target of a forward makes its cell `degraded`. Its `/health` stays 200, since routers would otherwise drop every gateway of the cell. The manual names the nodes that need another cell's secret.

After a change of that secret, old URLs still fail until those gateways restart. Passing secrets through the map would avoid that, but would store them on the disks of another cell.

**Test.** `forwards_only_to_cells_that_the_gateways_can_dial` in `crates/celldb/tests/operations/outdated_maps.rs`.

## Without a restart

Old URLs still failed from a change of the new cell's secret until the former cell's gateways had restarted. A gateway now reads its file again each second, and offers a session under both the version of its start and the latest one, the last successful first. Switching at once would break old URLs between the distribution of the file and the other cell's restart. Compute nodes still need a restart before the next move, which `db move` checks.

**Test.** `old_url_works_after_destination_has_changed_its_secret` in `crates/celldb/tests/operations/outdated_maps.rs`.
