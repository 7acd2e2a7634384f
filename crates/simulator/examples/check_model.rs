//! Runs the model check with the given bounds.

use std::process::ExitCode;
use std::time::Instant;

use celldb_simulator::model::{Bounds, GroupModel};
use clap::Parser;

/// Each option but the first two is the number of times that the event may happen.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    threads: usize,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(3..=9))]
    members: u32,
    #[arg(long, default_value_t = 1)]
    takeovers: u8,
    #[arg(long, default_value_t = 0)]
    writes: u8,
    #[arg(long, default_value_t = 0)]
    reads: u8,
    #[arg(long, default_value_t = 0)]
    repair_attempts: u8,
    /// Changes of the cell map's members, each of which needs a takeover.
    #[arg(long, default_value_t = 0, conflicts_with = "repair_attempts")]
    member_changes: u8,
    /// Restarts with an intact disk.
    #[arg(long, default_value_t = 0)]
    restarts: u8,
    /// Restarts with a proof that the disk is intact.
    #[arg(long, default_value_t = 0)]
    proven_restarts: u8,
    /// Restarts with an empty or rolled-back disk.
    #[arg(long, default_value_t = 0)]
    disk_losses: u8,
    /// Restarts with an empty disk.
    #[arg(long, default_value_t = 0)]
    empty_disks: u8,
    #[arg(long, default_value_t = 0)]
    grace_expiries: u8,
    /// Replicas that a writer takes for dark.
    #[arg(long, default_value_t = 0)]
    suspicions: u8,
    #[arg(long, default_value_t = 0)]
    delayed_replies: u8,
}

fn main() -> ExitCode {
    let Arguments {
        threads,
        members,
        takeovers,
        writes,
        reads,
        repair_attempts,
        restarts,
        proven_restarts,
        disk_losses,
        empty_disks,
        grace_expiries,
        member_changes,
        suspicions,
        delayed_replies,
    } = Arguments::parse();
    let bounds = Bounds {
        takeovers,
        writes,
        reads,
        repair_attempts,
        restarts,
        proven_restarts,
        disk_losses,
        empty_disks,
        grace_expiries,
        member_changes,
        suspicions,
        delayed_replies,
    };
    let start_time = Instant::now();
    match (GroupModel { member_count: members, bounds }).check(threads) {
        Ok(state_count) => {
            println!("no violation in {state_count} states ({:.0?})", start_time.elapsed());
            ExitCode::SUCCESS
        }
        Err(description) => {
            println!("{description}");
            ExitCode::FAILURE
        }
    }
}
