//! `celldb accept-state`.

use std::io::{Write, stdout};

use crate::config_option::ConfigOption;

#[derive(clap::Args)]
pub struct AcceptStateArgs {
    #[command(flatten)]
    config: ConfigOption,
    /// The cell that continues from the disks of its running log nodes
    #[arg(long)]
    cell: String,
    /// Another cell that is down, and to which no database of CELL has moved; can be repeated
    #[arg(long = "ignore-cell", value_name = "OTHER")]
    ignored_cells: Vec<String>,
}

pub async fn run(arguments: AcceptStateArgs) -> anyhow::Result<()> {
    let (config, cell) = (arguments.config.load()?, &arguments.cell);
    let acceptance =
        celldb_control::accept_state(&config, config.get_cell(cell)?, &arguments.ignored_cells)
            .await?;
    for node in acceptance.excluded_nodes {
        eprintln!(
            "warning: the data_dir of {node} may have later commits, and is refused from now on; \
             move it away, and start the node with an empty one"
        );
    }
    for name in acceptance.duplicate_names {
        eprintln!(
            "warning: database {name:?} of {cell} refuses clients, because another cell holds that \
             name; see `celldb db delete --cell`"
        );
    }
    Ok(writeln!(stdout(), "{cell} continues from its present state")?)
}
