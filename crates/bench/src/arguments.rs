//! Helpers for command-line arguments.

use std::time::Duration;

use anyhow::ensure;

pub fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.0..=1e7).contains(&seconds), "expected from 0 to 10000000 seconds");
    Ok(Duration::from_secs_f64(seconds))
}

/// Returns `T` as parsed from an empty command line.
pub fn get_default_arguments<T: clap::Args + clap::FromArgMatches>() -> T {
    let matches = T::augment_args(clap::Command::new("defaults")).get_matches_from(["defaults"]);
    T::from_arg_matches(&matches).expect("every argument has a default")
}
