//! How nodes start, and how they treat their standard error and their scratch disk.

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use celldb_control::get_status;
use celldb_protocol::map::Role;
use tokio::process::Child;
use tokio::time::sleep;

use crate::harness::{TestRegion, build_command, read_value, wait_until, write_value};

/// Starts the node `name` with an output that is full, and returns the end that nobody reads.
fn start_with_stalled_reader(test: &TestRegion, name: &str) -> (Child, UnixStream) {
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    let error = std::iter::repeat_with(|| writer.write(b"\n")).find_map(Result::err).unwrap();
    assert_eq!(error.kind(), ErrorKind::WouldBlock);
    writer.set_nonblocking(false).unwrap();
    let output = OwnedFd::from(writer);
    let mut command = build_command(["node", "--name", name, "--config"]);
    command.arg(test.region.get_config_path()).stdout(output.try_clone().unwrap()).stderr(output);
    (command.spawn().unwrap(), reader)
}

#[tokio::test]
async fn nodes_take_over_and_exit_while_log_reader_is_stalled() {
    let test = TestRegion::start(1).await;
    let url = test.create_database("shop").await;
    write_value(&url, 1).await;
    let _children =
        Vec::from_iter(test.get_config().cells[0].list_nodes(Role::Compute).map(|node| {
            test.region.kill_node(&node.name).unwrap();
            start_with_stalled_reader(&test, &node.name)
        }));
    wait_until("a new owner serves", async || read_value(&url).await == Ok(1)).await;

    let (mut child, _reader) = start_with_stalled_reader(&test, "unknown");
    wait_until("the node has exited", async || child.try_wait().unwrap().is_some()).await;
    assert_eq!(child.wait().await.unwrap().code(), Some(1));
}

#[tokio::test]
async fn compute_node_restores_missing_directory_and_leaves_failed_one() {
    let test = TestRegion::start(1).await;
    let url = test.create_database("shop").await;
    write_value(&url, 1).await;
    let get_owner = async || get_status(test.get_config()).await.unwrap().databases.pop()?.owner;
    let mut owner = None;
    wait_until("the database has an owner", async || {
        owner = get_owner().await;
        owner.is_some()
    })
    .await;
    let name = owner.unwrap();
    let data_dir = &test.get_config().get_node(&name).unwrap().1.data_dir;
    fs::rename(data_dir, test.directory.path().join("removed")).unwrap();
    wait_until("the directory exists again", async || data_dir.is_dir()).await;

    // The node may create the directory between the two steps.
    wait_until("a file has replaced the directory", async || {
        fs::remove_dir_all(data_dir).and_then(|()| fs::write(data_dir, "")).is_ok()
    })
    .await;
    wait_until("the node is drained and impaired", async || {
        let mut nodes = get_status(test.get_config()).await.unwrap().nodes.into_iter();
        nodes.any(|node| {
            node.name == name && node.is_drained && node.problems.concat().contains("data_dir")
        })
    })
    .await;
    wait_until("another node owns the database", async || {
        get_owner().await.is_some_and(|owner| owner != name)
    })
    .await;
    assert_eq!(read_value(&url).await, Ok(1));
}

#[tokio::test]
async fn region_counts_as_started_although_no_poll_reaches_every_node() {
    /// Longer than a poll waits for a reply.
    const PHASE_DURATION: Duration = Duration::from_secs(3);
    let test = TestRegion::start(1).await;
    let routers = &test.get_config().routers[..2];
    routers.iter().for_each(|router| test.region.freeze_node(&router.name).unwrap());
    let alternate_routers = async {
        for router in routers.iter().cycle() {
            sleep(PHASE_DURATION).await;
            test.region.resume_node(&router.name).unwrap();
            sleep(PHASE_DURATION).await;
            test.region.freeze_node(&router.name).unwrap();
        }
    };
    tokio::select! {
        result = test.region.wait_until_serving() => result.unwrap(),
        () = alternate_routers => unreachable!("the cycle does not end"),
    }
}
