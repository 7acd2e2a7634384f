//! `celldb db move`: moves databases to another cell while they serve.

use std::io::{Write, stdout};

use celldb_config::RegionConfig;
use celldb_control::{Operation, apply_operation, move_database};
use celldb_protocol::PAGE_SIZE;
use celldb_protocol::moves::MoveProgress;

#[derive(clap::Args)]
pub struct MoveArgs {
    /// The destination cell
    #[arg(long, visible_alias = "to", required_unless_present_any = ["cancel", "drop_forwards"])]
    cell: Option<String>,
    /// End the transactions that keep postponing the cutover
    #[arg(long, requires = "cell")]
    force: bool,
    /// Stop the moves of these databases, unless they are already decided
    #[arg(long, conflicts_with = "cell")]
    cancel: bool,
    /// Make the URLs from before their moves stop working
    #[arg(long, conflicts_with_all = ["cell", "cancel"])]
    drop_forwards: bool,
    /// Database names
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
}

pub async fn run(config: &RegionConfig, arguments: MoveArgs) -> anyhow::Result<()> {
    let Some(cell) = &arguments.cell else {
        let operation =
            if arguments.cancel { Operation::CancelMove } else { Operation::DropForwards };
        return apply_operation(config, &operation, &arguments.names).await.map(drop);
    };
    for name in &arguments.names {
        let report_progress = |progress| eprintln!("{name}: {}", describe_progress(progress));
        writeln!(
            stdout(),
            "{}",
            move_database(config, name, cell, arguments.force, report_progress).await?
        )?;
    }
    Ok(())
}

fn describe_progress(progress: Option<MoveProgress>) -> String {
    if progress.is_some_and(|progress| progress.is_postponed) {
        return "waiting for transactions, which `db connections` shows".to_owned();
    }
    let Some(progress) = progress.filter(|progress| progress.total_page_count > 0) else {
        return "waiting for its owner or the destination".to_owned();
    };
    let to_mib = |page_count: usize| (page_count * PAGE_SIZE).div_ceil(1 << 20);
    let sizes = format!(
        "{} of {} MiB",
        to_mib(progress.copied_page_count),
        to_mib(progress.total_page_count)
    );
    match progress.pass_index {
        0 => format!("copied {sizes}"),
        index => format!("copied {sizes} of changes in pass {index}"),
    }
}
