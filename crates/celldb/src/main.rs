//! The `celldb` command line.

mod accept_state;
mod access_statements;
mod api;
mod archive;
mod certs;
mod config;
mod config_option;
mod connections;
mod db;
mod definition_text;
mod dev;
mod drain;
mod export;
mod finish_upgrade;
mod import;
mod migrate;
mod moves;
mod node;
mod plan;
mod progress;
mod proxy;
mod remove;
mod restore;
mod sql_client;
mod status;
mod stored_settings;
mod table;
mod usage;

use std::io::{self, ErrorKind};
use std::process::ExitCode;

use celldb_event_loop::{BlockCache, enable_block_cache};
use celldb_session::CountingAllocator;
use clap::{Parser, Subcommand};
use mimalloc::MiMalloc;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
use tokio::task::LocalSet;

#[global_allocator]
static ALLOCATOR: CountingAllocator<BlockCache<MiMalloc>> = CountingAllocator(BlockCache(MiMalloc));

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a three-zone region on this machine
    Dev(dev::DevArgs),
    /// Run a sale on a temporary cell, fail a zone, and verify every answer
    Demo(celldb_bench::DemoArgs),
    /// Run one node of a region
    Node(node::NodeArgs),
    /// Give the clients on this machine one address that keeps their sessions through a gateway's failure
    Proxy(proxy::ProxyArgs),
    /// Create, list, restore, export and delete databases
    Db(db::DbArgs),
    /// Create, list and revoke the tokens of the HTTP API
    Token(api::tokens::TokenArgs),
    /// List the histories in a cell's archive, or adopt them after a rebuild
    Archive(archive::ArchiveArgs),
    /// Let a cell serve from disks that may lack commits; works while control is down
    AcceptState(accept_state::AcceptStateArgs),
    /// Show nodes, zones, headroom and owners; works while control is down
    Status(status::StatusArgs),
    /// Run the sale against any PostgreSQL-protocol URLs, and verify every answer
    Bench(celldb_bench::BenchArgs),
    /// Check client histories for strict serializability, against URLs or under injected faults
    Verify(celldb_bench::VerifyArgs),
    /// Keep files out of the kernel's cache until standard input ends
    #[command(hide = true)]
    EvictCache(celldb_bench::EvictArgs),
    /// Move every database off compute nodes, for maintenance
    Drain(drain::DrainArgs),
    /// Let drained compute nodes take their databases back
    Undrain(drain::DrainArgs),
    /// Activate the formats of this release in a cell; the upgrade cannot be undone afterwards
    FinishUpgrade(finish_upgrade::FinishUpgradeArgs),
    /// Move everything off nodes, and take them out of their cells
    Remove(remove::RemoveArgs),
    /// Check a configuration, or add its new nodes to the running cells
    Config(config::ConfigArgs),
    /// Size a fixed pool for a workload
    Plan(plan::PlanArgs),
    /// Create the certificates for TLS
    Certs(certs::CertsArgs),
}

fn main() -> ExitCode {
    enable_block_cache();
    let arguments = Arguments::parse();
    raise_descriptor_limit();
    run_command(arguments.command).unwrap_or_else(|error| {
        // The error must be the last line, although other threads may log until the process ends.
        std::mem::forget(io::stderr().lock());
        // A reader such as `head` may close standard output early.
        let is_broken_pipe = |error: &io::Error| error.kind() == ErrorKind::BrokenPipe;
        if !(error.downcast_ref().is_some_and(is_broken_pipe) && is_output_closed()) {
            eprintln!("error: {error:#}");
        }
        ExitCode::FAILURE
    })
}

fn is_output_closed() -> bool {
    let output = io::stdout();
    let mut descriptors = [PollFd::new(&output, PollFlags::empty())];
    // Only errors and hang-ups are reported without being requested.
    poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|ready_count| ready_count > 0)
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    if matches!(command, Command::Node(_) | Command::Dev(_) | Command::Archive(_)) {
        // The files of these commands hold tenants' rows, or logs that may quote them.
        umask(Mode::RWXG | Mode::RWXO);
    }
    match command {
        Command::Dev(arguments) => run_event_loop(dev::run(arguments)),
        Command::Demo(arguments) => celldb_bench::run_demo(arguments),
        Command::Bench(arguments) => celldb_bench::run_bench(arguments),
        Command::EvictCache(arguments) => celldb_bench::run_evict(arguments),
        Command::Verify(arguments) => celldb_bench::run_verify(arguments),
        Command::Node(arguments) => run_event_loop(node::run(arguments)),
        Command::Proxy(arguments) => run_event_loop(proxy::run(arguments)),
        Command::Db(arguments) => run_event_loop(db::run(arguments)),
        Command::Token(arguments) => run_event_loop(api::tokens::run(arguments)),
        Command::Archive(arguments) => run_event_loop(archive::run(arguments)),
        Command::AcceptState(arguments) => run_event_loop(accept_state::run(arguments)),
        Command::Status(arguments) => run_event_loop(status::run(arguments)),
        Command::Drain(arguments) => run_event_loop(drain::run(arguments, true)),
        Command::Undrain(arguments) => run_event_loop(drain::run(arguments, false)),
        Command::FinishUpgrade(arguments) => run_event_loop(finish_upgrade::run(arguments)),
        Command::Remove(arguments) => run_event_loop(remove::run(arguments)),
        Command::Config(arguments) => run_event_loop(config::run(arguments)),
        Command::Plan(arguments) => plan::run(&arguments).map(|()| ExitCode::SUCCESS),
        Command::Certs(arguments) => certs::run(&arguments).map(|()| ExitCode::SUCCESS),
    }
}

fn run_event_loop(task: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<ExitCode> {
    let runtime = celldb_event_loop::build_runtime()?;
    LocalSet::new().block_on(&runtime, task).map(|()| ExitCode::SUCCESS)
}

/// A gateway holds a descriptor per client, and the usual soft limit is only 1,024.
fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        eprintln!("warning: cannot raise the limit on open files: {error}");
    }
}
