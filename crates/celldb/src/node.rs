//! `celldb node`: one process of a region.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::fs::{self, File};
use std::io::{IsTerminal, Write, stderr};
use std::os::unix::process::CommandExt;
use std::panic::PanicHookInfo;
use std::path::Path;
use std::pin::pin;
use std::process::Command;
use std::sync::Arc;
use std::{env, panic, process, thread};

use anyhow::Context;
use celldb_config::RegionConfig;
use celldb_protocol::map::Role;
use celldb_transport::{LogWriter, close_log, flush_log};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::config_option::ConfigOption;

#[derive(clap::Args)]
pub struct NodeArgs {
    #[command(flatten)]
    config: ConfigOption,
    /// The name of a node, a router or control in the configuration
    #[arg(long)]
    name: String,
    /// The format of the log on standard error; CELLDB_LOG sets its level
    #[arg(long, env = "CELLDB_LOG_FORMAT", value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub async fn run(arguments: NodeArgs) -> anyhow::Result<()> {
    start_logging(arguments.log_format);
    let Err(error) = run_process(&arguments).await else {
        flush_log();
        return Ok(());
    };
    match arguments.log_format {
        LogFormat::Text => close_log(&format!("error: {error:#}\n")),
        // A reader of JSON lines would not understand the plain error that other commands print.
        LogFormat::Json => {
            tracing::error!("{error:#}");
            flush_log();
        }
    }
    process::exit(1)
}

async fn run_process(arguments: &NodeArgs) -> anyhow::Result<()> {
    celldb_transport::start_service_watchdog()?;
    let config = Arc::new(arguments.config.load()?);
    let name = &arguments.name;
    let process = config.get_process(name)?;
    let role = process.role;
    let _lock = lock_data_dir(process.data_dir)?;
    abort_on_panic();
    celldb_transport::load_host_cache(process.data_dir);
    celldb_transport::start_monitoring(&process)?;
    tracing::info!(name, %role, address = %process.address, release = env!("CARGO_PKG_VERSION"), "starting");
    if role == Role::Gateway {
        celldb_transport::follow_config_file(arguments.config.get_path()?)?;
    }
    celldb_control::start_cell_monitor(&config, name)?;
    // The path is lost once an upgrade has replaced the file.
    let executable = env::current_exe()?;
    let mut role = pin!(run_role(config.clone(), name, role));
    tokio::select! {
        result = &mut role => result,
        () = celldb_transport::wait_for_restart_request() => {
            flush_log();
            let error = Command::new(executable).args(env::args_os().skip(1)).exec();
            Err(error).context("cannot restart")
        }
    }
}

async fn run_role(config: Arc<RegionConfig>, name: &str, role: Role) -> anyhow::Result<()> {
    match role {
        Role::Log => celldb_log_node::run(config, name).await,
        Role::Compute => celldb_compute::run(config, name).await,
        Role::Gateway => celldb_gateway::run(config, name).await,
        Role::Router => celldb_router::run(config, name).await,
        Role::Control => {
            crate::api::start_server(&config)?;
            celldb_control::run(config, name).await
        }
    }
}

fn lock_data_dir(path: &Path) -> anyhow::Result<File> {
    let directory = fs::create_dir_all(path).and_then(|()| File::open(path));
    let directory =
        directory.with_context(|| format!("cannot open data_dir {}", path.display()))?;
    directory
        .try_lock()
        .ok()
        .with_context(|| format!("another process is using data_dir {}", path.display()))?;
    Ok(directory)
}

pub fn start_logging(format: LogFormat) {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("CELLDB_LOG");
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .with_writer(|| LogWriter)
        .with_ansi(stderr().is_terminal())
        .log_internal_errors(false);
    match format {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder.json().init(),
    }
}

/// A cell replaces a dead node in about a second, but a node that has lost one task or thread may
/// keep its groups without serving them. The exception keeps one tenant's statement from ending
/// the node.
fn abort_on_panic() {
    panic::set_hook(Box::new(|info| {
        if info.location().is_some_and(celldb_session::is_panic_confined) {
            return log_panic(info);
        }
        // Resolving a backtrace can take longer than the node keeps its groups.
        celldb_compute::start_crash_report();
        log_panic(info);
        flush_log();
        process::abort();
    }));
}

/// The default hook would block on a stalled reader of standard error.
fn log_panic(info: &PanicHookInfo<'_>) {
    let thread = thread::current();
    let mut text = format!("thread '{}' {info}\n", thread.name().unwrap_or("<unnamed>"));
    let backtrace = Backtrace::capture();
    if backtrace.status() == BacktraceStatus::Captured {
        text += &backtrace.to_string();
    }
    drop(LogWriter.write(text.as_bytes()));
}
