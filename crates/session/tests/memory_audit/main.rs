//! Checks that the memory which sessions keep is charged to their database, and returned at their end.
//!
//! Each shape runs at the sizes n and 4n on a simulated cell. The growth of the allocated bytes must be
//! within a factor of the growth of the charged bytes and of the bounded caches. This is a program of its
//! own because it counts allocations. `CELLDB_SHAPE=name` selects shapes; `--nocapture` prints a table.

#[expect(dead_code, reason = "the module is shared")]
#[path = "../simulated_cell/cell.rs"]
mod cell;
#[expect(dead_code, reason = "the module is shared")]
#[path = "../simulated_cell/client.rs"]
mod client;
#[expect(dead_code, reason = "the module is shared")]
#[path = "../simulated_cell/log.rs"]
mod log;
#[expect(dead_code, reason = "the module is shared")]
#[path = "../simulated_cell/network.rs"]
mod network;
#[expect(dead_code, reason = "the module is shared")]
#[path = "../simulated_cell/proxy.rs"]
mod proxy;

mod allocator;
mod plans;
mod shapes;

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use celldb_engine::{EngineOptions, EscalationThresholds};

use crate::allocator::REQUEST_BYTES;
use crate::cell::{SimulatedCell, simulate_with_options, sleep_millis};
use crate::client::Client;
use crate::shapes::{Shape, list_shapes};

/// Runs one test at a time, so that all allocations belong to it.
static TEST_LOCK: Mutex<()> = Mutex::new(());

const MAX_FACTOR: usize = 3;
/// Covers the rounding of charges, and the buffers that a thread keeps for reuse.
const TOLERANCE_BYTES: usize = 768 << 10;

#[derive(Clone, Copy)]
struct Usage {
    allocated_bytes: usize,
    charged_bytes: usize,
    cached_bytes: usize,
    page_bytes: usize,
}

/// Waits until the threads of `drop_in_background` have ended.
fn wait_for_background_drops() {
    // A new thread has the name of its parent until it runs.
    let own_name = std::fs::read_to_string("/proc/thread-self/comm").unwrap();
    let is_dropping = |task: std::fs::DirEntry| {
        let name = std::fs::read_to_string(task.path().join("comm")).unwrap_or_default();
        name.starts_with("sql-drop") || name == own_name
    };
    let list_tasks = || std::fs::read_dir("/proc/self/task").unwrap().flatten();
    while list_tasks().map(is_dropping).filter(|&is_dropping| is_dropping).count() > 1 {
        std::thread::sleep(Duration::from_millis(1));
    }
}

async fn measure_usage(cell: &SimulatedCell, client: &mut Client) -> Usage {
    // The model of the log keeps its last records.
    for _ in 0..10 {
        client.query("UPDATE audit_counter SET value = value + 1").await;
    }
    sleep_millis(100).await;
    cell.environment.replicated_records.take();
    wait_for_background_drops();
    let owner = cell.get_owner();
    let statistics = owner.engine.get_statistics();
    Usage {
        allocated_bytes: REQUEST_BYTES.load(Relaxed),
        charged_bytes: owner.engine.get_memory_pool().get_used_amount()
            + owner.server.get_charged_bytes(),
        cached_bytes: owner.engine.get_cached_plan_bytes() + owner.server.get_cached_plan_bytes(),
        page_bytes: statistics.page_cache_bytes + statistics.snapshot_bytes,
    }
}

/// Returns the usage before the session, at its end, and after it.
fn run_shape(shape: &Shape, size: usize) -> [Usage; 3] {
    let mut escalation = EscalationThresholds::default();
    (escalation.limits.buffered_bytes, escalation.limits.history_bytes) = (2 << 20, 256 << 10);
    let options =
        EngineOptions { time_slice: Duration::MAX, escalation, ..EngineOptions::default() };
    simulate_with_options(0, None, options, async |cell| {
        let mut observer = Client::connect(&cell, 0).await;
        observer.query("CREATE TABLE audit_counter AS SELECT 0 AS value").await;
        let expand = |text: &str| text.replace("{n}", &size.to_string());
        let check_answer =
            |answer: String| assert!(!answer.contains("ERROR"), "{}: {answer}", shape.name);
        for text in &shape.setup {
            check_answer(observer.query(&expand(text)).await);
        }
        let before = measure_usage(&cell, &mut observer).await;
        let mut client = Client::connect(&cell, 0).await;
        for text in &shape.first_queries {
            check_answer(client.query(&expand(text)).await);
        }
        for index in 0..size {
            if let Some(create_request) = &shape.create_request {
                let sender = if shape.is_other_session { &mut observer } else { &mut client };
                check_answer(sender.send(create_request(index)).await);
            }
        }
        let during = measure_usage(&cell, &mut observer).await;
        drop(client);
        [before, during, measure_usage(&cell, &mut observer).await]
    })
}

/// Returns the ways in which `shape` breaks the rule.
fn audit_shape(shape: &Shape) -> Vec<String> {
    let [small, large] = [shape.size, 4 * shape.size].map(|size| run_shape(shape, size));
    let mut failures = Vec::new();
    for (index, phase) in [(1, "in the session"), (2, "after the session")] {
        let get_growth = |get_bytes: fn(Usage) -> usize| {
            let [small, large] =
                [small, large].map(|run| get_bytes(run[index]).saturating_sub(get_bytes(run[0])));
            large.saturating_sub(small)
        };
        let page_bytes = get_growth(|usage| usage.page_bytes);
        let allocated_bytes = get_growth(|usage| usage.allocated_bytes).saturating_sub(page_bytes);
        let charged_bytes = get_growth(|usage| usage.charged_bytes);
        let cached_bytes = get_growth(|usage| usage.cached_bytes);
        let line = format!(
            "{}, {phase}: {} KiB allocated besides pages, {} charged, {} in plan caches",
            shape.name,
            allocated_bytes >> 10,
            charged_bytes >> 10,
            cached_bytes >> 10,
        );
        println!("{line}");
        if allocated_bytes > MAX_FACTOR * (charged_bytes + cached_bytes) + TOLERANCE_BYTES {
            failures.push(line);
        }
    }
    if !shape.is_persistent && large[2].charged_bytes > large[0].charged_bytes + TOLERANCE_BYTES {
        failures.push(format!("{}: {} bytes stay charged", shape.name, large[2].charged_bytes));
    }
    failures
}

#[test]
fn sessions_keep_only_charged_memory() {
    let _guard = TEST_LOCK.lock();
    let selection = std::env::var("CELLDB_SHAPE").unwrap_or_default();
    let shapes = list_shapes().into_iter().filter(|shape| shape.name.contains(&selection));
    let failures = Vec::from_iter(shapes.flat_map(|shape| audit_shape(&shape)));
    assert!(failures.is_empty(), "{failures:#?}");
}
