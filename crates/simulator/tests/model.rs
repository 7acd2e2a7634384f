//! The model check, mostly with bounds that take seconds. `docs/simulation.md` lists the larger runs.

use celldb_simulator::model::{Bounds, GroupModel};

fn check_model(member_count: u32, bounds: Bounds) {
    check_model_on_threads(member_count, bounds, 2);
}

fn check_model_on_threads(member_count: u32, bounds: Bounds, thread_count: usize) {
    if let Err(description) = (GroupModel { member_count, bounds }).check(thread_count) {
        panic!("{description}");
    }
}

#[test]
fn checks_takeover_and_stale_read_on_six_replicas() {
    check_model(6, Bounds { takeovers: 1, reads: 1, ..Bounds::default() });
}

#[test]
fn checks_competing_takeovers() {
    check_model(4, Bounds { takeovers: 2, ..Bounds::default() });
}

#[test]
fn checks_takeover_with_suspected_replica() {
    check_model(3, Bounds { takeovers: 1, writes: 1, suspicions: 1, ..Bounds::default() });
}

#[test]
fn checks_takeover_with_repair() {
    check_model(4, Bounds { takeovers: 1, repair_attempts: 1, ..Bounds::default() });
}

#[test]
fn checks_takeover_with_disk_loss() {
    check_model(4, Bounds { takeovers: 1, disk_losses: 1, ..Bounds::default() });
}

/// Quorums of three overlap in one replica, so a single lost disk already depends on recovery.
#[test]
fn checks_stale_read_with_disk_loss_on_three_replicas() {
    check_model(3, Bounds { takeovers: 1, reads: 1, disk_losses: 1, ..Bounds::default() });
}

#[test]
fn checks_removal_of_map_member() {
    check_model(4, Bounds { takeovers: 1, member_changes: 1, reads: 1, ..Bounds::default() });
}

#[test]
fn checks_addition_of_map_member() {
    check_model(3, Bounds { takeovers: 1, member_changes: 1, reads: 1, ..Bounds::default() });
}

#[test]
fn checks_cold_start_with_disk_loss_and_late_member() {
    check_model(3, Bounds { restarts: 1, disk_losses: 1, grace_expiries: 1, ..Bounds::default() });
}

#[test]
fn checks_empty_disks_on_every_member() {
    check_model(3, Bounds { empty_disks: 3, ..Bounds::default() });
}

/// Its 7 million states take about 6 minutes of CPU time.
#[test]
fn checks_addition_of_map_member_with_disk_loss() {
    let bounds = Bounds { takeovers: 1, member_changes: 1, disk_losses: 1, ..Bounds::default() };
    check_model_on_threads(3, bounds, 8);
}

#[test]
fn checks_takeover_with_resumed_replica() {
    check_model(
        3,
        Bounds {
            takeovers: 1,
            reads: 1,
            proven_restarts: 1,
            grace_expiries: 1,
            ..Bounds::default()
        },
    );
}
