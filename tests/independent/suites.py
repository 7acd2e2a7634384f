"""The suites. Each has a region of its own, and runs its scenarios in an order that the seed fixes."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace

import cells
import creations
import faults
import full_disks
import large
import load
import membership
import network
import restores
from clients import Database
from region import Region


@dataclass
class Suite:
    scenarios: list[faults.Scenario]
    database_count: int = 12
    # These databases get twice the writers and a reader per zone. The next ones get bulk loads
    # and DDL.
    contended_database_count: int = 3
    bulk_database_count: int = 0
    # If not empty, the first database also gets two large writers and two readers on old snapshots.
    batch_sizes_mib: tuple[int, ...] = ()
    cell_count: int = 1
    # By default smaller than the data, so that pages are fetched from log nodes.
    cache_mib: int = 4
    # Whether each database also has clients in the cell that it may move to.
    has_moves: bool = False
    # Whether a further database gets the clients of `effects`. They would delay handoffs.
    has_effects: bool = False
    # Whether a further database gets the clients of `features`, and all get clients of the proxy.
    has_features: bool = False
    has_s3_archive: bool = False
    needs_control: bool = True
    options: list[str] = field(default_factory=list)
    settings: dict[str, str] = field(default_factory=dict)
    extra_config: str = ""
    prepare_databases: Callable[[Region, list[Database]], None] | None = None


def create_large_suite(*scenarios: faults.Scenario) -> Suite:
    return Suite(
        list(scenarios),
        database_count=2,
        contended_database_count=1,
        batch_sizes_mib=(10, 30, 70, 70, 100),
        cache_mib=256,
        needs_control=False,
    )


# The longest suites start first.
SUITES = {
    "large": create_large_suite(
        large.interrupt_at_every_phase(faults.kill_owner),
        large.interrupt_at_one_phase(large.freeze_owner),
        large.interrupt_at_one_phase(faults.kill_and_freeze_gateways),
        large.interrupt_at_one_phase(network.partition_owner_from_gateways),
        large.interrupt_at_one_phase(faults.destroy_zone_and_log_node),
        large.interrupt_at_one_phase(faults.cold_start),
    ),
    # The batches are smaller, because DELETE and UPDATE fetch many pages one at a time.
    "uncached": replace(
        create_large_suite(
            large.interrupt_at_every_phase(faults.kill_owner),
            large.interrupt_at_every_phase(large.freeze_owner),
            large.interrupt_at_every_phase(faults.cold_start),
            large.interrupt_at_one_phase(network.partition_owner_from_log_nodes),
            large.interrupt_at_one_phase(faults.freeze_zone_and_destroy_log_node),
            large.interrupt_at_one_phase(faults.cold_start_without_zone),
        ),
        batch_sizes_mib=(6, 8, 12),
        cache_mib=4,
        prepare_databases=large.expect_staged_pages,
    ),
    "copies": replace(
        create_large_suite(
            large.move_during_large_transaction, large.restore_during_large_transaction
        ),
        contended_database_count=0,
        cell_count=2,
        has_moves=True,
        needs_control=True,
        options=["--archive"],
        settings=restores.ARCHIVE_SETTINGS,
    ),
    "moves": Suite(
        [
            cells.move_without_faults,
            cells.move_and_kill_control,
            cells.move_and_kill_owners,
            cells.move_and_kill_gateways_and_router,
            cells.move_and_kill_zone_and_control,
            cells.move_and_destroy_zone_and_log_nodes,
            cells.move_and_freeze_owners,
            cells.move_and_partition_owners,
            cells.move_and_restart_cell,
            cells.move_and_cancel,
            cells.move_repeatedly_under_random_faults,
        ],
        database_count=6,
        contended_database_count=1,
        cell_count=2,
        has_moves=True,
        prepare_databases=cells.add_padding,
    ),
    "crashes": Suite(
        [
            faults.kill_owner,
            faults.freeze_owner_for_20_seconds,
            faults.freeze_owners_repeatedly,
            faults.kill_and_freeze_gateways,
            faults.cold_start,
            faults.cold_start_without_zone,
            faults.restart_random_nodes,
            faults.freeze_two_zones,
        ],
        bulk_database_count=2,
        has_effects=True,
        needs_control=False,
    ),
    "features": Suite(
        [
            faults.freeze_owners_repeatedly,
            faults.kill_and_freeze_gateways,
            faults.destroy_zone_and_log_node,
            faults.cold_start,
            network.partition_zone,
            network.partition_owner_from_gateways,
            cells.kill_owners_after_moves,
            restores.restore_after_lost_s3_replies,
        ],
        database_count=1,
        contended_database_count=0,
        cell_count=2,
        has_features=True,
        has_s3_archive=True,
        options=["--tls"],
        # Each group sends requests to the S3 server, which shares the clients' interpreter.
        settings=restores.ARCHIVE_SETTINGS | {"group_count": "16"},
    ),
    "disks": Suite(
        [
            faults.freeze_zone_and_destroy_log_node,
            faults.destroy_zone_and_log_node,
            faults.restart_with_empty_disk,
            faults.restart_with_old_disk,
            faults.restart_with_flipped_bits,
            faults.cold_start_without_zone_and_with_old_disk,
            faults.start_with_only_lagging_disks,
        ],
        bulk_database_count=2,
        has_effects=True,
        needs_control=False,
    ),
    "network": Suite(
        [
            network.partition_zone,
            network.partition_zone_and_destroy_log_node,
            network.drop_packets_from_zone,
            network.drop_packets_to_zone,
            network.partition_two_zones_from_each_other,
            network.partition_owner_from_log_nodes,
            network.partition_owner_from_gateways,
            network.partition_owner_with_gateways,
            network.partition_zones_repeatedly,
            network.drop_random_packets,
            network.return_to_direct_path,
            network.partition_all_zones,
        ],
        bulk_database_count=1,
        has_effects=True,
        needs_control=False,
    ),
    # The failure timeout is shorter than a lease, so only the lease delays a takeover.
    "leases": Suite(
        [
            faults.kill_owner,
            faults.freeze_owner_for_20_seconds,
            faults.freeze_owners_repeatedly,
            faults.cold_start,
            network.partition_zone,
            network.partition_owner_with_gateways,
            network.partition_zones_repeatedly,
            network.partition_all_zones,
        ],
        database_count=6,
        contended_database_count=6,
        needs_control=False,
        settings={"read_leases": "true", "failure_timeout_ms": "250"},
    ),
    "overload": Suite(
        [
            load.overload_database,
            load.overload_database_and_kill_zone,
            load.leave_results_unread,
            load.exceed_connection_limit,
            load.exceed_memory_and_size_limits,
            load.take_over_large_database,
            load.interrupt_owners_of_busy_database,
        ],
        database_count=6,
        settings=load.LIMIT_SETTINGS,
    ),
    "full_disks": Suite(
        [
            full_disks.fill_disks_of_zone,
            full_disks.restart_nodes_on_full_disks,
            full_disks.load_until_disks_are_full,
            full_disks.fill_disks_during_load,
            full_disks.abandon_large_transactions,
        ],
        database_count=3,
        # Checkpoints then keep the log smaller than the disks.
        settings={"log_disk_limit_mib": "512"},
        prepare_databases=full_disks.mount_disks,
    ),
    "restores": Suite(
        [
            restores.restore_across_moves,
            restores.restore_after_control_outage,
            restores.restore_after_store_outage,
            restores.restore_after_zone_loss,
        ],
        database_count=2,
        contended_database_count=0,
        cell_count=2,
        has_moves=True,
        options=["--archive"],
        settings=restores.ARCHIVE_SETTINGS,
    ),
    "membership": Suite(
        [
            membership.add_and_remove_nodes,
            membership.replace_every_log_node,
        ],
        contended_database_count=0,
        # `config apply` moves one replica at a time.
        settings={"group_count": "16"},
        extra_config=membership.EXTRA_CONFIG,
    ),
    "handoffs": Suite(
        [load.hand_off_by_load, load.kill_nodes_during_handoffs, membership.restart_drained_zone],
        needs_control=False,
        database_count=load.HANDOFF_DATABASE_COUNT,
        settings={"busy_cpu_percent": "30"},
    ),
    "saturation": Suite(
        [
            load.hand_off_under_saturation,
            load.kill_nodes_under_saturation,
            membership.restart_drained_zone,
        ],
        needs_control=False,
        database_count=load.HANDOFF_DATABASE_COUNT,
        settings={"busy_cpu_percent": "50"},
    ),
    "isolation": Suite(
        [cells.disturb_other_cell, creations.create_databases_under_faults],
        database_count=6,
        cell_count=2,
        settings={"busy_cpu_percent": "1000"},
    ),
}
