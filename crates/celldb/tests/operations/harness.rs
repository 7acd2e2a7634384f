//! A small region, and helpers to call the command line and to connect.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use celldb_config::{Address, RegionConfig};
use celldb_launcher::{LaunchOptions, LocalRegion};
use tempfile::TempDir;
use tokio::process::Command;
use tokio_postgres::{Client, NoTls};

use crate::common::acquire_cores;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_celldb");
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// The standard output of a successful command, or the standard error of a failed one.
pub type CommandResult = Result<String, String>;

pub struct TestRegion {
    pub region: LocalRegion,
    pub directory: TempDir,
    environment: Vec<(String, String)>,
    _cores: fs::File,
}

impl TestRegion {
    pub async fn start(cell_count: u16) -> Self {
        Self::start_with(cell_count, |_, _| {}).await
    }

    /// `edit_config` also receives the data directory.
    pub async fn start_with(
        cell_count: u16,
        edit_config: impl FnOnce(&mut RegionConfig, &Path),
    ) -> Self {
        Self::start_with_environment(cell_count, Vec::new(), edit_config).await
    }

    /// The nodes and the commands of [`run`](Self::run) get the variables in `environment`.
    pub async fn start_with_environment(
        cell_count: u16,
        environment: Vec<(String, String)>,
        edit_config: impl FnOnce(&mut RegionConfig, &Path),
    ) -> Self {
        Self::start_with_options(
            cell_count,
            |options| options.environment = environment,
            edit_config,
        )
        .await
    }

    pub async fn start_with_options(
        cell_count: u16,
        edit_options: impl FnOnce(&mut LaunchOptions),
        edit_config: impl FnOnce(&mut RegionConfig, &Path),
    ) -> Self {
        let cores = acquire_cores().unwrap();
        let directory = tempfile::tempdir().unwrap();
        let mut options = build_launch_options(directory.path(), cell_count);
        edit_options(&mut options);
        let environment = options.environment.clone();
        let region = LocalRegion::spawn(options, |config| {
            edit_config(config, directory.path());
            Ok(())
        })
        .unwrap();
        let test = Self { region, directory, environment, _cores: cores };
        test.region.wait_until_serving().await.unwrap();
        test.region.publish_files().unwrap();
        test
    }

    pub fn get_config(&self) -> &RegionConfig {
        self.region.get_config()
    }

    /// Runs `celldb` with the words of `arguments` on this region.
    pub async fn run(&self, arguments: &str) -> CommandResult {
        let mut command = build_command(arguments.split(' '));
        command.arg("--config").arg(self.region.get_config_path());
        run_command(command.envs(self.environment.iter().cloned())).await
    }

    /// Returns the URL of the new database. `arguments` follow `db create`.
    pub async fn create_database(&self, arguments: &str) -> String {
        self.run(&format!("db create {arguments}")).await.unwrap().trim_end().to_owned()
    }

    pub fn restart_node(&self, name: &str) {
        self.region.kill_node(name).unwrap();
        self.region.start_node(name).unwrap();
    }

    pub async fn wait_until_healthy(&self) {
        wait_until("the region is healthy", async || {
            celldb_control::get_status(self.get_config()).await.unwrap().is_healthy()
        })
        .await;
    }
}

impl Drop for TestRegion {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the region's logs and data remain in {}", self.directory.path().display());
        }
    }
}

pub fn build_launch_options(directory: &Path, cell_count: u16) -> LaunchOptions {
    let mut options = LaunchOptions::new(EXECUTABLE, directory);
    options.layout.cell_count = cell_count;
    options.layout.compute_nodes_per_zone = 1;
    options.layout.gateways_per_zone = 1;
    options.layout.has_routers = true;
    options.layout.settings.group_count = 6;
    options
}

pub fn build_command(arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments).env_remove("CELLDB_CONFIG").stdin(Stdio::null()).kill_on_drop(true);
    command
}

pub async fn run_command(command: &mut Command) -> CommandResult {
    let result = tokio::time::timeout(WAIT_TIMEOUT, command.output()).await;
    let output = result.unwrap_or_else(|_| panic!("{command:?} ran for {WAIT_TIMEOUT:?}")).unwrap();
    let decode = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(decode(output.stdout)) } else { Err(decode(output.stderr)) }
}

pub async fn run_with_config(config_path: &Path, arguments: &str) -> CommandResult {
    run_command(build_command(arguments.split(' ')).arg("--config").arg(config_path)).await
}

pub fn build_failure(message: impl AsRef<str>) -> CommandResult {
    Err(format!("error: {}\n", message.as_ref()))
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Returns the SQLSTATE if the server refuses the connection.
pub async fn connect(url: &str) -> Result<Client, String> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.map_err(get_sqlstate)?;
    tokio::spawn(connection);
    Ok(client)
}

/// Returns the description of an error that has no SQLSTATE.
pub fn get_sqlstate(error: tokio_postgres::Error) -> String {
    error.code().map_or_else(|| error.to_string(), |code| code.code().to_owned())
}

/// Stores `value` in a new table.
pub async fn write_value(url: &str, value: i32) {
    let sql = format!("CREATE TABLE item (value integer); INSERT INTO item VALUES ({value})");
    connect(url).await.unwrap().batch_execute(&sql).await.unwrap();
}

pub async fn read_value(url: &str) -> Result<i32, String> {
    let row = connect(url).await?.query_one("SELECT value FROM item", &[]).await;
    Ok(row.map_err(get_sqlstate)?.get(0))
}

/// Replaces the hosts of `url` by `address`.
pub fn replace_hosts(url: &str, address: &Address) -> String {
    let (credentials, rest) = url.split_once('@').unwrap();
    format!("{credentials}@{address}/{}", rest.split_once('/').unwrap().1)
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    // The archiver removes directories that have become empty.
    let entries = fs::read_dir(directory).into_iter().flatten().map(Result::unwrap);
    let list_entry = |entry: fs::DirEntry| match entry.file_type() {
        Ok(file_type) if file_type.is_file() => vec![entry.path()],
        _ => list_files(&entry.path()),
    };
    entries.flat_map(list_entry).collect()
}
