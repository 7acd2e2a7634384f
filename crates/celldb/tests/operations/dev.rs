//! `celldb dev`, seen from outside.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Stdio;

use celldb_config::{LocalLayout, PortReservation};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::harness::{
    build_command, build_failure, read_value, run_command, wait_until, write_value,
};

struct DevProcess {
    child: Child,
    url: String,
    nodes: Vec<Value>,
}

impl DevProcess {
    /// Starts `celldb dev` with its default data directory inside `directory`.
    async fn start(directory: &Path, arguments: &[&str]) -> Self {
        let mut command = build_command(["dev"].iter().chain(arguments));
        let child = command
            .current_dir(directory)
            .stdout(Stdio::piped())
            .kill_on_drop(false)
            .spawn()
            .unwrap();
        let mut dev = Self { child, url: String::new(), nodes: Vec::new() };
        let mut lines = BufReader::new(dev.child.stdout.as_mut().unwrap()).lines();
        while dev.url.is_empty() {
            let line = lines.next_line().await.unwrap().expect("dev prints a URL");
            if let Some(argument) = line.trim().strip_prefix("psql ") {
                let mut shell = tokio::process::Command::new("sh");
                shell.args(["-c", &format!("printf %s {argument}")]);
                dev.url = crate::harness::run_command(&mut shell).await.unwrap();
                assert_eq!(dev.url, argument.trim_matches('\''));
            }
        }
        let path = directory.join("celldb-data/nodes.json");
        wait_until("nodes.json exists", async || path.exists()).await;
        dev.nodes = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        dev
    }

    fn send_signal(&self, signal: Signal) {
        if let Some(pid) = self.child.id() {
            kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        }
    }

    async fn stop(mut self, signal: Signal) {
        self.send_signal(signal);
        assert!(self.child.wait().await.unwrap().success());
        assert!(!self.nodes.iter().any(is_running));
    }
}

impl Drop for DevProcess {
    fn drop(&mut self) {
        self.send_signal(Signal::TERM);
    }
}

fn get_pid(node: &Value) -> Pid {
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}

fn is_running(node: &Value) -> bool {
    test_kill_process(get_pid(node)).is_ok()
}

#[tokio::test]
async fn serves_stops_and_reopens_same_data() {
    let directory = tempfile::tempdir().unwrap();
    let run = async |arguments: &str| {
        run_command(build_command(arguments.split(' ')).current_dir(&directory)).await
    };
    // The reservation keeps other tests off the ports while the region is stopped.
    let layout = LocalLayout { has_routers: true, ..LocalLayout::default() };
    let ports = PortReservation::reserve(layout.get_port_count()).unwrap();
    let dev =
        DevProcess::start(directory.path(), &["--base-port", &ports.get_base_port().to_string()])
            .await;
    write_value(&dev.url, 7).await;
    assert_eq!(run("dev").await, build_failure("another region is running in celldb-data"));

    let mut counts = BTreeMap::<_, usize>::new();
    for node in &dev.nodes {
        let keys: Vec<_> = node.as_object().unwrap().keys().collect();
        let expected_keys = ["name", "role", "cell", "zone", "pid", "address", "data_dir", "argv"];
        assert!(
            keys.len() == 8 && expected_keys.iter().all(|key| node.get(key).is_some()),
            "{keys:?}"
        );
        *counts.entry(node["role"].as_str().unwrap()).or_default() += 1;
    }
    let core_count = std::thread::available_parallelism().unwrap().get();
    assert_eq!(counts.remove("compute"), Some(3 * (core_count / 6).clamp(1, 5)));
    assert_eq!(counts.remove("gateway"), Some(3 * (core_count / 10).clamp(1, 3)));
    assert_eq!(counts, [("control", 1), ("log", 9), ("router", 3)].into());

    // A killed node stays down until its `argv` runs, and a frozen one does not block the stop.
    let find_node = |name| dev.nodes.iter().find(|node| node["name"] == name).unwrap();
    let control = find_node("control");
    kill_process(get_pid(control), Signal::KILL).unwrap();
    wait_until("control is reaped", async || !is_running(control)).await;
    let status: Value = serde_json::from_str(&run("status --json").await.unwrap()).unwrap();
    let database = &status["databases"][0];
    assert_eq!(
        (database["name"].as_str(), database["cell"].as_str()),
        (Some("dev"), Some("cell1"))
    );
    assert_eq!(find_node(database["owner"].as_str().unwrap())["role"], "compute");
    let replicas = database["replicas"].as_array().unwrap().iter();
    let zones: String =
        replicas.map(|name| find_node(name.as_str().unwrap())["zone"].as_str().unwrap()).collect();
    assert_eq!(zones, "aabbcc");

    let argv: Vec<String> = serde_json::from_value(control["argv"].clone()).unwrap();
    let mut restarted = Command::new(&argv[0])
        .args(&argv[1..])
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_until("control answers", async || run("db list").await.as_deref() == Ok("dev\n")).await;
    restarted.kill().await.unwrap();
    kill_process(get_pid(find_node("cell1-log-a1")), Signal::STOP).unwrap();
    let url = dev.url.clone();
    dev.stop(Signal::TERM).await;

    assert_eq!(
        run("dev --cells 2").await,
        build_failure(
            "the region in celldb-data was created with --cells 1; omit --cells or use another --data-dir"
        )
    );
    let dev = DevProcess::start(directory.path(), &[]).await;
    assert_eq!((&dev.url, read_value(&url).await), (&url, Ok(7)));
    dev.stop(Signal::INT).await;
}
