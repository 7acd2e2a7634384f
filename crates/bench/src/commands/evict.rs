//! `celldb evict-cache`, for the scripts that measure cold data on cells that they start themselves.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::kernel_cache::CacheEvictor;

#[derive(Debug, clap::Args)]
pub struct EvictArgs {
    #[arg(value_name = "DIR", required = true)]
    directories: Vec<PathBuf>,
}

/// Evicts until standard input ends, and then prints the most bytes that were cached at once.
pub fn run_evict(args: EvictArgs) -> anyhow::Result<ExitCode> {
    let evictor = CacheEvictor::start(args.directories);
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    println!("{}", serde_json::to_string(&evictor.stop())?);
    Ok(ExitCode::SUCCESS)
}
