//! How a node treats its standard error.

use std::io::{ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use celldb_protocol::map::Role;
use tokio::process::Child;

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
