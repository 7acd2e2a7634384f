//! Restores at random times, against a record of the acknowledged commits.
//!
//! Writers count upwards in databases whose names are reused, through outages of the archive, moves
//! and the loss of all owners. `RESTORE_SEED` selects another sequence of these.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use celldb_archive::Timestamp;
use celldb_protocol::map::Role;
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use super::mock_s3::{MockS3, Verdict};
use super::wait_until_current;
use crate::harness::{TestRegion, connect, get_sqlstate, wait_until};

const NAMES: [&str; 2] = ["shop", "store"];
const CELLS: [&str; 2] = ["cell1", "cell2"];
const STEP_COUNT: usize = 15;
const RESTORE_COUNT: usize = 40;
/// The error with which a compute node reads the clocks of the log nodes.
const TOLERANCE: Duration = Duration::from_millis(100);
/// Longer than `archive_interval_ms` plus 3 s.
const OUTAGE_DURATION: Duration = Duration::from_secs(5);

/// The times of a request and of its reply. Its effect lies between them.
#[derive(Clone, Copy, Debug)]
struct Request {
    send_time: Timestamp,
    reply_time: Timestamp,
}

/// One database. Its index among all is stored in its row.
#[derive(Debug)]
struct Tenant {
    name: &'static str,
    url: String,
    creation: Request,
    /// The transaction at each index has set the counter to that index.
    commits: Vec<Request>,
}

struct Workload<'a> {
    region: &'a TestRegion,
    store: &'a MockS3,
    tenants: RefCell<Vec<Tenant>>,
    is_done: Cell<bool>,
}

async fn record_request<T>(request: impl Future<Output = T>) -> (T, Request) {
    let send_time = Timestamp::now();
    (request.await, Request { send_time, reply_time: Timestamp::now() })
}

impl Workload<'_> {
    async fn create_tenant(&self, name: &'static str, cell: &str) {
        let command = format!("db create --cell {cell} {name}");
        let mut result = Err(String::new());
        // The forward of a move holds the name until control has passed the deletion on.
        let creation = wait_until("the name is free", async || {
            result = self.region.run(&command).await;
            result.is_ok()
        });
        let ((), creation) = record_request(creation).await;
        let (url, index) = (result.unwrap().trim_end().to_owned(), self.tenants.borrow().len());
        let sql = format!("CREATE TABLE state AS SELECT {index} AS tenant, 0 AS counter");
        let client = connect(&url).await.unwrap();
        let (result, commit) = record_request(client.batch_execute(&sql)).await;
        result.unwrap();
        self.tenants.borrow_mut().push(Tenant { name, url, creation, commits: vec![commit] });
    }

    /// Repeats each update until it is acknowledged, or its database has been replaced.
    async fn write_counters(&self, name: &str) {
        let find_tenant = || self.tenants.borrow().iter().rposition(|tenant| tenant.name == name);
        while !self.is_done.get() {
            let index = find_tenant().unwrap();
            let (url, counter) = {
                let tenant = &self.tenants.borrow()[index];
                (tenant.url.clone(), tenant.commits.len())
            };
            let request = Request { send_time: Timestamp::now(), reply_time: Timestamp::MAX };
            self.tenants.borrow_mut()[index].commits.push(request);
            let sql = format!("UPDATE state SET counter = greatest(counter, {counter})");
            while find_tenant() == Some(index) && !self.is_done.get() {
                let update = async { connect(&url).await.ok()?.batch_execute(&sql).await.ok() };
                if let Ok(Some(())) = timeout(Duration::from_secs(10), update).await {
                    self.tenants.borrow_mut()[index].commits[counter].reply_time = Timestamp::now();
                    break;
                }
                sleep(Duration::from_millis(50)).await;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    async fn replace_tenant(&self, name: &'static str, cell: &str) {
        self.region.run(&format!("db delete {name}")).await.unwrap();
        self.create_tenant(name, cell).await;
    }

    async fn move_tenant(&self, name: &str) {
        let names = self.region.run("db list --cell cell1").await.unwrap();
        let cell = CELLS[usize::from(names.lines().any(|line| line == name))];
        self.region.run(&format!("db move --cell {cell} {name}")).await.unwrap();
    }

    async fn stop_owners(&self, cell_index: usize) {
        let owners = || self.region.get_config().cells[cell_index].list_nodes(Role::Compute);
        owners().for_each(|node| self.region.region.kill_node(&node.name).unwrap());
        sleep(OUTAGE_DURATION).await;
        owners().for_each(|node| self.region.region.start_node(&node.name).unwrap());
        self.region.region.wait_until_serving().await.unwrap();
    }

    /// Every kind of step occurs, half of them during an outage of one cell's archive.
    async fn run_steps(&self, random: &mut StdRng) {
        for step in 0..STEP_COUNT {
            let [name_index, cell_index, outage_index] =
                [(); 3].map(|()| random.random_range(0..2));
            let (name, cell, has_outage) = (NAMES[name_index], CELLS[cell_index], step % 2 == 1);
            if has_outage {
                self.store.set_rule(move |operation| {
                    let is_down = operation.key.starts_with(CELLS[outage_index]);
                    if is_down { Verdict::Deny } else { Verdict::Serve }
                });
            }
            match step % 5 {
                0 => self.replace_tenant(name, cell).await,
                1 => self.move_tenant(name).await,
                2 => self.stop_owners(cell_index).await,
                3 => {
                    self.replace_tenant(name, cell).await;
                    sleep(OUTAGE_DURATION).await;
                    self.replace_tenant(name, CELLS[outage_index]).await;
                }
                _ => {
                    self.move_tenant(name).await;
                    self.replace_tenant(name, cell).await;
                }
            }
            sleep(Duration::from_millis(random.random_range(0..3000))).await;
            self.store.set_rule(|_| Verdict::Serve);
        }
        self.is_done.set(true);
    }

    /// Returns the index of the tenant and its counter, or `None` before its first commit.
    async fn restore_state(
        &self,
        name: &str,
        time: Timestamp,
    ) -> Result<Option<[usize; 2]>, String> {
        let url = self.region.run(&format!("db restore {name} {name}_copy --time {time}")).await?;
        let client = connect(url.trim_end()).await.unwrap();
        let row = client.query_one("SELECT tenant, counter FROM state", &[]).await;
        self.region.run(&format!("db delete {name}_copy")).await.unwrap();
        Ok(match row.map_err(get_sqlstate) {
            Err(sqlstate) if sqlstate == "42P01" => None,
            row => {
                Some(row.map(|row| [0, 1].map(|index| row.get::<_, i32>(index) as usize)).unwrap())
            }
        })
    }

    /// Returns whether `name` had `state` at `time`, or within the tolerance before it.
    fn is_permitted(&self, name: &str, time: Timestamp, state: Option<[usize; 2]>) -> bool {
        let tenants = self.tenants.borrow();
        let was_sent = |request: &Request| request.send_time <= time;
        let is_required = |request: &Request| request.reply_time < time - TOLERANCE;
        let mut namesakes = (0..tenants.len()).filter(|&index| tenants[index].name == name);
        namesakes.any(|index| {
            let Tenant { creation, commits, .. } = &tenants[index];
            let successor = tenants[index + 1..].iter().find(|tenant| tenant.name == name);
            let commit_count = state.map_or(0, |[_, counter]| counter + 1);
            state.is_none_or(|[tenant, _]| tenant == index)
                && was_sent(creation)
                && successor.is_none_or(|tenant| !is_required(&tenant.creation))
                && commits[..commit_count].iter().all(was_sent)
                && !commits[commit_count..].iter().any(is_required)
        })
    }
}

#[tokio::test]
async fn restores_acknowledged_state_at_random_times_or_fails() {
    let seed = std::env::var("RESTORE_SEED").map_or(1, |text| text.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let (region, store) = MockS3::start_cells(2, |settings| settings.group_count = 2).await;
    let (tenants, is_done) = Default::default();
    let workload = Workload { region: &region, store: &store, tenants, is_done };
    for (name, cell) in NAMES.into_iter().zip(CELLS) {
        workload.create_tenant(name, cell).await;
    }
    wait_until_current(&region).await;
    let writers = join_all(NAMES.map(|name| workload.write_counters(name)));
    let (_, run) =
        record_request(async { tokio::join!(writers, workload.run_steps(&mut random)) }).await;
    wait_until_current(&region).await;

    let milliseconds = run.send_time.as_millisecond()..run.reply_time.as_millisecond();
    let mut refusals = Vec::new();
    for _ in 0..RESTORE_COUNT {
        let time = Timestamp::from_millisecond(random.random_range(milliseconds.clone())).unwrap();
        let results = join_all(NAMES.map(|name| workload.restore_state(name, time))).await;
        for (name, result) in NAMES.into_iter().zip(results) {
            match result {
                Ok(state) => assert!(
                    workload.is_permitted(name, time, state),
                    "seed {seed}: {name} did not have {state:?} at {time}"
                ),
                Err(error) => refusals.push(format!("{name} at {time}: {error}")),
            }
        }
    }
    // A database that begins during an outage has no state before its first base.
    println!("{}", refusals.concat());
    assert!(refusals.len() < RESTORE_COUNT, "over half of the restores were refused");
}
