//! Quarantine of databases that make their owners fail. Only debug builds can inject such faults.
#![cfg(debug_assertions)]

use std::fs;

use celldb_control::get_status;
use celldb_launcher::LocalNode;
use celldb_protocol::map::Role;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{
    TestRegion, build_failure, connect, get_sqlstate, read_value, wait_until, write_value,
};

const FAULTY_DATABASE_ID: u64 = 1;
const ANY_CAUSE: &str = "";
const FAULT_FILE_NAME: &str = "injected-fault";

fn list_compute_nodes(test: &TestRegion) -> Vec<LocalNode> {
    test.region.list_nodes().into_iter().filter(|node| node.role == Role::Compute).collect()
}

/// Restarts the compute nodes, with `fault` in every request of the first database.
async fn set_fault(test: &TestRegion, fault: Option<&str>) {
    test.region.reap_exited_nodes();
    for node in list_compute_nodes(test) {
        let path = node.data_dir.join(FAULT_FILE_NAME);
        match fault {
            Some(fault) => fs::write(path, format!("{FAULTY_DATABASE_ID} {fault}")).unwrap(),
            None => fs::remove_file(path).unwrap(),
        }
        node.pid.iter().for_each(|_| test.region.kill_node(&node.name).unwrap());
        test.region.start_node(&node.name).unwrap();
    }
    test.wait_until_healthy().await;
}

/// Returns the nodes that have recorded a crash with `cause` in the cell map.
fn list_reporting_nodes(test: &TestRegion, cause: &str) -> Vec<LocalNode> {
    let has_reported = |node: &LocalNode| {
        let log = fs::read_to_string(test.region.get_log_path(&node.name)).unwrap();
        log.contains(&format!("recorded the crash in the cell map as {cause}"))
    };
    list_compute_nodes(test).into_iter().filter(has_reported).collect()
}

async fn check_quarantine(fault: &str, expected_cause: &str) {
    let test = TestRegion::start_with(1, |config, _| {
        config.cells[0].settings.group_count = 2;
        config.cells[0].settings.compute_memory_limit_mib = Some(256);
    })
    .await;
    let urls = test.create_database("faulty other neighbour").await;
    let [faulty_url, _, neighbour_url] = urls.lines().collect::<Vec<_>>()[..] else { panic!() };
    write_value(faulty_url, 1).await;
    write_value(neighbour_url, 2).await;
    test.region.kill_node("control").unwrap();
    set_fault(&test, Some(fault)).await;

    let neighbour = connect(neighbour_url).await.unwrap();
    let read_neighbour = async || {
        let row = neighbour.query_one("SELECT value FROM item", &[]).await.unwrap();
        assert_eq!(row.get::<_, i32>(0), 2);
    };
    read_neighbour().await;
    let is_refused = async || read_value(faulty_url).await == Err("55000".to_owned());
    let kill_exhausted_nodes = wait_until("two nodes have reported", async || {
        // A slow leak is first reported as a stall.
        let nodes = list_reporting_nodes(&test, expected_cause);
        let exhausted_nodes = nodes.iter().filter(|node| fault == "leak" && node.pid.is_some());
        exhausted_nodes.for_each(|node| test.region.kill_node(&node.name).unwrap());
        nodes.len() == 2
    });
    tokio::join!(wait_until("the database is refused", is_refused), kill_exhausted_nodes);
    if fault == "deadlock" {
        wait_until("the deadlocked nodes have exited", async || {
            test.region.reap_exited_nodes();
            list_reporting_nodes(&test, expected_cause).iter().all(|node| node.pid.is_none())
        })
        .await;
    }

    read_neighbour().await;
    assert_eq!(list_reporting_nodes(&test, ANY_CAUSE).len(), 2);
    let status = get_status(test.get_config()).await.unwrap();
    assert_eq!(status.databases[0].group, status.databases[2].group);
    let line = format!("QUARANTINED after {expected_cause}: faulty\n");
    assert_eq!(test.run("status").await.unwrap().matches("QUARANTINED").count(), 1);
    assert!(test.run("status").await.unwrap().contains(&line));

    set_fault(&test, None).await;
    assert!(is_refused().await);
    assert_eq!(test.run("db unquarantine faulty").await, Ok(String::new()));
    assert_eq!(read_value(faulty_url).await, Ok(1));
    let failure = build_failure("database \"faulty\" is not quarantined");
    assert_eq!(test.run("db unquarantine faulty").await, failure);
}

#[tokio::test]
async fn quarantines_database_that_panics() {
    check_quarantine("panic", "an abort").await;
}

#[tokio::test]
async fn quarantines_database_that_overflows_its_stack() {
    check_quarantine("overflow-stack", "an abort").await;
}

#[tokio::test]
async fn quarantines_database_that_stalls_the_event_loop() {
    check_quarantine("spin", "a stalled event loop").await;
}

#[tokio::test]
async fn quarantines_database_that_deadlocks_the_event_loop() {
    check_quarantine("deadlock", "a stalled event loop").await;
}

#[tokio::test]
async fn quarantines_database_that_exhausts_memory() {
    check_quarantine("leak", "memory exhaustion").await;
}

#[tokio::test]
async fn records_no_crash_for_signals_from_other_processes() {
    let test = TestRegion::start(1).await;
    let url = test.create_database("scanner").await;
    write_value(&url, 1).await;
    let run_scans = async {
        loop {
            let scan = "SELECT count(*) FROM generate_series(1, 1000000000000)";
            connect(&url).await.unwrap().batch_execute(scan).await.unwrap_err();
        }
    };
    let fail_owners = async {
        for signal in [Signal::ABORT, Signal::ABORT, Signal::KILL, Signal::STOP] {
            let mut owner = None;
            wait_until("the owner runs the scan", async || {
                let status = get_status(test.get_config()).await.unwrap();
                let busy_node = status.nodes.iter().find(|node| {
                    Some(&node.name) == status.databases[0].owner.as_ref()
                        && node.cpu_percent >= Some(5)
                });
                owner = busy_node.map(|node| node.name.clone());
                owner.is_some()
            })
            .await;
            let node = list_compute_nodes(&test)
                .into_iter()
                .find(|node| owner.as_ref() == Some(&node.name));
            let node = node.unwrap();
            kill_process(Pid::from_raw(node.pid.unwrap() as i32).unwrap(), signal).unwrap();
            wait_until("another node owns the database", async || {
                let status = get_status(test.get_config()).await.unwrap();
                status.databases[0].owner.as_ref().is_some_and(|owner| *owner != node.name)
            })
            .await;
            test.restart_node(&node.name);
        }
    };
    tokio::select! {
        () = run_scans => {}
        () = fail_owners => {}
    }
    assert!(list_reporting_nodes(&test, ANY_CAUSE).is_empty());
    assert_eq!(read_value(&url).await, Ok(1));
}

#[tokio::test]
async fn cancels_statement_that_would_exhaust_memory_without_recording_a_crash() {
    let test = TestRegion::start_with(1, |config, _| {
        config.cells[0].settings.compute_memory_limit_mib = Some(600);
    })
    .await;
    let url = test.create_database("loader").await;
    write_value(&url, 1).await;
    // The inputs of this aggregate stay in memory, unlike the rows and the result of a large write.
    let load =
        "INSERT INTO item SELECT length(mode() WITHIN GROUP (ORDER BY repeat(md5(n::text), 32)))
        FROM generate_series(1, 900000) n";
    let error = connect(&url).await.unwrap().batch_execute(load).await.unwrap_err();
    assert_eq!(error.as_db_error().unwrap().message(), "the compute node is nearly out of memory");
    assert_eq!(get_sqlstate(error), "53200");
    assert!(list_reporting_nodes(&test, ANY_CAUSE).is_empty());
}
