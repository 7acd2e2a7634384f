//! `celldb db`: operations on databases, through control.

use std::io::{Write, stdout};
use std::time::Duration;

use celldb_config::RegionConfig;
use celldb_control::{
    MAX_NAMES_PER_REQUEST, Operation, apply_operation, lift_quarantine, list_databases,
    suspend_database,
};
use celldb_protocol::credentials::Access;

use crate::config_option::ConfigOption;
use crate::import::{self, ImportArgs};
use crate::migrate::{self, MigrateArgs};
use crate::moves::{self, MoveArgs};
use crate::restore::{self, RestoreArgs};
use crate::{connections, export, usage};

#[derive(clap::Args)]
pub struct DbArgs {
    #[command(flatten)]
    config: ConfigOption,
    #[command(subcommand)]
    command: DbCommand,
}

#[derive(clap::Subcommand)]
enum DbCommand {
    /// Create databases and print one connection URL per line
    Create {
        /// The cell to use [default: the one with the most room]
        #[arg(long)]
        cell: Option<String>,
        /// Copy the current schema and rows of this database
        #[arg(long, value_name = "NAME")]
        template: Option<String>,
        #[command(flatten)]
        names: Names,
    },
    /// Print one database name per line
    List {
        /// List only the databases of this cell
        #[arg(long)]
        cell: Option<String>,
        /// Read the names from the archives, which outlive a lost cell
        #[arg(long)]
        archived: bool,
    },
    /// Delete databases and their data
    Delete {
        /// Delete the databases of this cell, also if another cell holds the same names
        #[arg(long)]
        cell: Option<String>,
        #[command(flatten)]
        names: Names,
    },
    /// Print the connection URLs of existing databases
    Url(Users),
    /// Replace the passwords of databases and print their new URLs
    RotatePassword {
        /// Accept the old password for this long
        #[arg(long, value_name = "SECONDS")]
        overlap_seconds: Option<u32>,
        #[command(flatten)]
        users: Users,
    },
    /// Refuse all but the current passwords, and end the connections that have used others
    RevokeOldPasswords(Users),
    /// List the connections of a database, the oldest transaction first
    Connections {
        /// The database name
        name: String,
    },
    /// End the connections of a database, and print their PIDs
    Disconnect {
        /// End only this connection
        #[arg(long)]
        pid: Option<i32>,
        /// The database name
        name: String,
    },
    /// Move databases to another cell while they serve, and print their new URLs
    Move(MoveArgs),
    /// Apply versioned SQL files to many databases, and print those that have failed
    Migrate(MigrateArgs),
    /// Print the CPU time, pages and bytes that databases have used
    Usage(Names),
    /// Refuse all requests to a database, and keep its data; works while control is down
    Suspend {
        /// The database name
        name: String,
    },
    /// Let a suspended database, or one that has crashed its owners, serve again; works while control is down
    #[command(visible_alias = "resume")]
    Unquarantine {
        /// The database name
        name: String,
    },
    /// Create a database from the archive of another, and print its URL
    Restore(RestoreArgs),
    /// Create a database as a verified copy of a PostgreSQL database, and print its URL
    Import(ImportArgs),
    /// Print a consistent SQL dump of a database, which PostgreSQL loads
    Export {
        /// The database name
        name: String,
    },
}

#[derive(clap::Args)]
struct Names {
    /// Database names
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
}

#[derive(clap::Args)]
struct Users {
    /// Select the read-only user of each database instead of its owner
    #[arg(long)]
    read_only: bool,
    #[command(flatten)]
    names: Names,
}

impl Users {
    fn get_access(&self) -> Access {
        if self.read_only { Access::ReadOnly } else { Access::ReadWrite }
    }
}

pub async fn run(arguments: DbArgs) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    let (operation, Names { names }) = match arguments.command {
        DbCommand::List { cell, archived: false } => return print_names(&config, cell).await,
        DbCommand::List { cell, archived: true } => {
            return print_archived_names(&config, cell).await;
        }
        DbCommand::Move(arguments) => return moves::run(&config, arguments).await,
        DbCommand::Migrate(arguments) => return migrate::run(&config, arguments).await,
        DbCommand::Restore(arguments) => return restore::run(&config, arguments).await,
        DbCommand::Import(arguments) => return import::run(&config, arguments).await,
        DbCommand::Export { name } => return export::run(&config, &name).await,
        DbCommand::Connections { name } => {
            return connections::print_connections(&config, name).await;
        }
        DbCommand::Disconnect { pid, name } => {
            return connections::disconnect(&config, name, pid).await;
        }
        DbCommand::Usage(Names { names }) => return usage::print_usage(&config, names).await,
        DbCommand::Suspend { name } => return suspend_database(&config, &name).await,
        DbCommand::Unquarantine { name } => return lift_quarantine(&config, &name).await,
        DbCommand::Create { cell, template: Some(template), names } => {
            for name in names.names {
                restore::run(&config, RestoreArgs::new(template.clone(), name, cell.clone()))
                    .await?;
            }
            return Ok(());
        }
        DbCommand::Create { cell, template: None, names } => (Operation::Create { cell }, names),
        DbCommand::Delete { cell: None, names } => (Operation::Delete, names),
        DbCommand::Delete { cell: Some(cell), names } => (Operation::DeleteInCell { cell }, names),
        DbCommand::Url(Users { read_only: false, names }) => (Operation::GetUrl, names),
        DbCommand::Url(Users { read_only: true, names }) => (Operation::GetReadOnlyUrl, names),
        DbCommand::RotatePassword { overlap_seconds, users } => {
            let overlap = overlap_seconds.map(|seconds| Duration::from_secs(seconds.into()));
            (Operation::RotatePassword { access: users.get_access(), overlap }, users.names)
        }
        DbCommand::RevokeOldPasswords(users) => {
            (Operation::RevokeOldPasswords(users.get_access()), users.names)
        }
    };
    // Printing each batch at once keeps the URLs of completed batches if a later one fails.
    for names in names.chunks(MAX_NAMES_PER_REQUEST) {
        for url in apply_operation(&config, &operation, names).await? {
            writeln!(stdout(), "{url}")?;
        }
    }
    Ok(())
}

async fn print_archived_names(config: &RegionConfig, cell: Option<String>) -> anyhow::Result<()> {
    cell.as_deref().map(|name| config.get_cell(name)).transpose()?;
    // Without control, the archive itself must show which history is the cell's.
    let histories = list_databases(config).await.unwrap_or_default().history_ids;
    let listing = celldb_archive::list_archived_names(config, &histories, cell.as_deref()).await?;
    listing.names.iter().try_for_each(|name| writeln!(stdout(), "{name}"))?;
    listing.error.map_or(Ok(()), Err)
}

async fn print_names(config: &RegionConfig, cell: Option<String>) -> anyhow::Result<()> {
    cell.as_deref().map(|name| config.get_cell(name)).transpose()?;
    let is_selected = |name: &String| cell.as_ref().is_none_or(|cell| cell == name);
    let mut listing = list_databases(config).await?;
    for database in listing.databases.iter().filter(|database| is_selected(&database.cell)) {
        writeln!(stdout(), "{}", database.name)?;
    }
    listing.unreachable_cells.retain(is_selected);
    listing.require_complete()?;
    listing.duplicate_names.require_empty()
}
