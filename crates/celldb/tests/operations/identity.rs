//! Data directories and processes that belong to another node, cell or incarnation (invariant I9).

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use celldb_protocol::map::Role;

use crate::formats::unpack_fixture;
use crate::harness::{
    TestRegion, connect, list_files, read_value, replace_hosts, run_with_config, wait_until,
    write_value,
};
use crate::rollbacks::wait_for_failed_status;

const NODE: &str = "cell1-log-a1";
const NEIGHBOR: &str = "cell1-log-a2";
const OTHER_INCARNATION: &str = "from another region or from before the cell was rebuilt";
const UNRELATED_DATA: &str = "shares no history with the cell's other log nodes";
/// The log nodes of release 0.1.0, stopped one at a time, with a database `shop` that holds 7.
const RELEASE_FIXTURE: &str = "log-nodes-0.1.0.tar.gz";

impl TestRegion {
    fn get_data_dir(&self, name: &str) -> PathBuf {
        self.get_config().get_process(name).unwrap().data_dir.to_owned()
    }

    fn list_log_node_names(&self) -> Vec<&str> {
        self.get_config().cells[0].list_nodes(Role::Log).map(|node| node.name.as_str()).collect()
    }
}

fn kill_nodes(region: &TestRegion, names: &[&str]) {
    names.iter().for_each(|name| region.region.kill_node(name).unwrap());
}

fn start_nodes(region: &TestRegion, names: &[&str]) {
    names.iter().for_each(|name| region.region.start_node(name).unwrap());
}

fn swap_directories(first: &Path, second: &Path) {
    let temporary = first.with_added_extension("swap");
    for (source, target) in [(first, &*temporary), (second, first), (&temporary, second)] {
        fs::rename(source, target).unwrap();
    }
}

/// Swaps the data directory of each of `names` with a spare one, which is empty at first.
fn swap_with_spare_directories(region: &TestRegion, names: &[&str]) {
    for path in names.iter().map(|name| region.get_data_dir(name)) {
        fs::create_dir_all(path.with_added_extension("spare")).unwrap();
        swap_directories(&path, &path.with_added_extension("spare"));
    }
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    list_files(directory).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Asserts that the stopped node `name` fails with `expected_reason`, and changes no file.
async fn assert_refusal(region: &TestRegion, name: &str, expected_reason: &str) {
    let files = read_files(&region.get_data_dir(name));
    let error = region.run(&format!("node --name {name}")).await.unwrap_err();
    assert!(error.contains("cannot use data_dir") && error.contains(expected_reason), "{error}");
    assert!(read_files(&region.get_data_dir(name)) == files, "{name} changed its files");
}

/// Asserts that the stopped [`NODE`] refuses `foreign` in place of its own directory `own`.
async fn assert_swap_refusal(
    region: &TestRegion,
    own: &Path,
    foreign: &Path,
    expected_reason: &str,
) {
    swap_directories(own, foreign);
    assert_refusal(region, NODE, expected_reason).await;
    swap_directories(own, foreign);
}

async fn wait_for_value(url: &str, expected: i32) {
    wait_until("the value is readable", async || read_value(url).await == Ok(expected)).await;
}

/// Repeats a command that fails while control or the cell restarts, and returns its output.
async fn run_until_success(region: &TestRegion, arguments: &str) -> String {
    let mut output = None;
    wait_until(arguments, async || {
        output = region.run(arguments).await.ok();
        output.is_some()
    })
    .await;
    output.unwrap().trim_end().to_owned()
}

#[tokio::test]
async fn running_cell_refuses_directory_of_other_node_cell_or_region() {
    let staging_copy = tempfile::tempdir().unwrap();
    let staging = TestRegion::start(1).await;
    kill_nodes(&staging, &[NODE]);
    let staging_directory = staging_copy.path().join(NODE);
    fs::rename(staging.get_data_dir(NODE), &staging_directory).unwrap();
    drop(staging);

    let region = TestRegion::start(2).await;
    let url = region.create_database("shop --cell cell1").await;
    write_value(&url, 1).await;
    let (names, own) = ([NODE, NEIGHBOR, "cell2-log-a1"], region.get_data_dir(NODE));
    kill_nodes(&region, &names);
    for (foreign, expected_reason) in [
        (region.get_data_dir(NEIGHBOR), "it belongs to cell1-log-a2"),
        (region.get_data_dir("cell2-log-a1"), "it belongs to cell2-log-a1"),
        (staging_directory, OTHER_INCARNATION),
    ] {
        assert_swap_refusal(&region, &own, &foreign, expected_reason).await;
        assert_swap_refusal(
            &region,
            &own.join("pages"),
            &foreign.join("pages"),
            "pages belongs to",
        )
        .await;
    }
    start_nodes(&region, &names);
    region.wait_until_healthy().await;
    assert_eq!(read_value(&url).await, Ok(1));
}

#[tokio::test]
async fn cold_start_refuses_swapped_directories_and_renumbered_ids() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    write_value(&url, 1).await;
    let log_nodes = region.list_log_node_names();
    kill_nodes(&region, &log_nodes);

    let [own, foreign] = [NODE, NEIGHBOR].map(|name| region.get_data_dir(name));
    assert_swap_refusal(&region, &own, &foreign, "it belongs to cell1-log-a2").await;
    let mut renumbered = region.get_config().clone();
    renumbered.cells[0].nodes.iter_mut().for_each(|node| node.id.0 += 1);
    let path = region.directory.path().join("renumbered.toml");
    fs::write(&path, renumbered.to_toml().unwrap()).unwrap();
    for name in &log_nodes {
        let error = run_with_config(&path, &format!("node --name {name}")).await.unwrap_err();
        let id = renumbered.get_node(name).unwrap().1.id;
        assert!(error.contains(&format!("but this is {name} (id {id})")), "{error}");
    }

    start_nodes(&region, &log_nodes);
    wait_for_value(&url, 1).await;
}

#[tokio::test]
async fn rebuilt_cell_refuses_old_disk_and_restarts_surviving_processes() {
    let region = TestRegion::start(1).await;
    let old_url = region.create_database("old").await;
    write_value(&old_url, 1).await;
    let old_client = connect(&old_url).await.unwrap();
    let log_nodes = region.list_log_node_names();
    assert_eq!(log_nodes[0], NODE);

    // One overlooked disk must not give its incarnation to the empty ones.
    kill_nodes(&region, &log_nodes);
    swap_with_spare_directories(&region, &log_nodes[1..]);
    start_nodes(&region, &log_nodes);
    wait_until("a log node names the old disk", async || {
        let log = fs::read_to_string(region.region.get_log_path(NEIGHBOR)).unwrap();
        log.lines().any(|line| line.contains("too few log nodes agree") && line.ends_with(NODE))
    })
    .await;
    kill_nodes(&region, &[NODE]);
    swap_with_spare_directories(&region, &[NODE]);
    start_nodes(&region, &[NODE]);

    // The new database gets the identifier of the old one, whose pages the compute nodes had.
    region.wait_until_healthy().await;
    let new_url = run_until_success(&region, "db create new").await;
    wait_until("the gateways know the database", async || connect(&new_url).await.is_ok()).await;
    write_value(&new_url, 2).await;
    wait_for_value(&replace_hosts(&new_url, &region.get_config().routers[0].client_address), 2)
        .await;
    assert!(old_client.query_one("SELECT value FROM item", &[]).await.is_err());
    kill_nodes(&region, &[NODE]);
    let own = region.get_data_dir(NODE);
    assert_swap_refusal(&region, &own, &own.with_added_extension("spare"), OTHER_INCARNATION).await;
    assert_eq!(read_value(&new_url).await, Ok(2));

    // If the disks were only not mounted, mounting them brings the old cell back.
    kill_nodes(&region, &log_nodes[1..]);
    swap_with_spare_directories(&region, &log_nodes);
    start_nodes(&region, &log_nodes);
    wait_for_value(&old_url, 1).await;
}

#[tokio::test]
async fn adopts_directories_of_release_with_zone_absent_but_no_foreign_one() {
    let region = TestRegion::start(1).await;
    let log_nodes = region.list_log_node_names();
    let (zone_a, other_zones) = log_nodes.split_at(3);
    kill_nodes(&region, &log_nodes);
    swap_with_spare_directories(&region, &log_nodes);
    unpack_fixture(RELEASE_FIXTURE, region.directory.path());
    let [own, neighbor] = [NODE, NEIGHBOR].map(|name| region.get_data_dir(name));
    assert_swap_refusal(&region, &own, &neighbor, "was never a member").await;

    // The directories are adopted, but that release has left no evidence that they are current.
    start_nodes(&region, other_zones);
    wait_for_failed_status(&region, "accept-state --cell cell1").await;

    let [same_cell, other_cell] = [RELEASE_FIXTURE, "format-1.tar.gz"].map(|fixture| {
        let directory = tempfile::tempdir().unwrap();
        unpack_fixture(fixture, directory.path());
        directory
    });
    let (foreign, copy) = (other_cell.path().join(NODE), same_cell.path().join("cell1-log-b1"));
    assert_swap_refusal(&region, &own, &foreign, UNRELATED_DATA).await;
    assert_swap_refusal(&region, &own, &copy, "cell1-log-b1 are copies of one directory").await;
    let (own_pages, foreign_pages) = (own.join("pages"), foreign.join("pages"));
    assert_swap_refusal(&region, &own_pages, &foreign_pages, "databases of another cell").await;
    // A log node that is no founder has no cell map.
    let tenant_pages = other_cell.path().join("cell1-log-b1/pages");
    fs::remove_file(tenant_pages.join("00000.pages")).unwrap();
    assert_swap_refusal(&region, &own_pages, &tenant_pages, "databases of another cell").await;

    start_nodes(&region, zone_a);
    let url = run_until_success(&region, "db rotate-password shop").await;
    wait_for_value(&url, 7).await;
    region.wait_until_healthy().await;
    kill_nodes(&region, &[NODE]);
    assert_swap_refusal(&region, &own_pages, &foreign_pages, "has data and no identity").await;
    assert_eq!(read_value(&url).await, Ok(7));
}

#[tokio::test]
async fn serves_accepted_directories_of_release_and_refuses_those_of_absent_zone() {
    let region = TestRegion::start(1).await;
    let log_nodes = region.list_log_node_names();
    kill_nodes(&region, &log_nodes);
    swap_with_spare_directories(&region, &log_nodes);
    unpack_fixture(RELEASE_FIXTURE, region.directory.path());
    start_nodes(&region, &log_nodes[3..]);
    wait_for_failed_status(&region, "accept-state --cell cell1").await;
    region.run("accept-state --cell cell1").await.unwrap();
    wait_for_value(&run_until_success(&region, "db rotate-password shop").await, 7).await;

    let fixture = tempfile::tempdir().unwrap();
    unpack_fixture(RELEASE_FIXTURE, fixture.path());
    let (own, copy) = (region.get_data_dir(NODE), fixture.path().join(NODE));
    assert_swap_refusal(&region, &own, &copy, "has continued the cell without it").await;
}

#[tokio::test]
async fn new_cell_refuses_directory_of_release() {
    let region = TestRegion::start(1).await;
    let fixture = tempfile::tempdir().unwrap();
    unpack_fixture(RELEASE_FIXTURE, fixture.path());
    kill_nodes(&region, &[NODE]);
    let (own, foreign) = (region.get_data_dir(NODE), fixture.path().join(NODE));
    assert_swap_refusal(&region, &own, &foreign, UNRELATED_DATA).await;
}

#[tokio::test]
async fn repairs_damaged_identity_files() {
    let region = TestRegion::start(1).await;
    kill_nodes(&region, &[NODE]);
    let paths = ["log/identity", "pages/identity"].map(|name| region.get_data_dir(NODE).join(name));
    let content = fs::read_to_string(&paths[0]).unwrap();
    fs::write(&paths[0], content.replacen("cell1", "cell2", 20)).unwrap();
    fs::write(&paths[1], [0xff; 100]).unwrap();
    start_nodes(&region, &[NODE]);
    region.wait_until_healthy().await;
    assert!(paths.iter().all(|path| fs::read_to_string(path).unwrap() == content));
}
