//! `celldb db move`.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::time::{Duration, Instant};

use celldb_config::{ArchiveLocation, NodeConfig};
use celldb_control::get_status;
use celldb_event_loop::run_on_event_loop;
use celldb_protocol::import::{ImportMessage, ImportOutcome, ImportPages};
use celldb_protocol::map::Role;
use celldb_protocol::map_service::{MapChange, MapMessage};
use celldb_protocol::moves::{IncomingMove, MoveAttempt, MoveChange, MoveMessage};
use celldb_protocol::quarantine::{Crash, CrashCause};
use celldb_protocol::{BootId, CellMap, DatabaseId, Epoch, GroupId, PAGE_SIZE};
use celldb_transport::{Channel, MapClient, MapSubscription, Network};
use tokio::task::JoinHandle;
use tokio_postgres::NoTls;

use crate::harness::{
    CommandResult, TestRegion, build_failure, connect, get_sqlstate, read_value, replace_hosts,
    run_with_config, wait_until, write_value,
};
use crate::move_workload::{Workload, create_tables};
use crate::security::{connect_with_tls, enable_tls};

/// What the owner of the source logs after each step.
const STEPS: [&str; 5] = [
    "prepared the destination",
    "copied every page once",
    "suspended the database",
    "committed MovedTo",
    "activated the destination",
];

#[derive(Clone, Copy, Debug)]
enum KillTarget {
    Control,
    SourceOwner,
    /// Which of them owns the copy is not visible from outside.
    DestinationComputeNodes,
}

impl TestRegion {
    async fn move_database(&self, name: &str, cell: &str) -> String {
        self.run(&format!("db move --cell {cell} {name}")).await.unwrap().trim_end().to_owned()
    }

    fn list_cell_nodes(&self, cell: &str, role: Role) -> impl Iterator<Item = &NodeConfig> {
        self.get_config().get_cell(cell).unwrap().list_nodes(role)
    }

    /// Returns when the source's owner has logged `step`: that node's name, and the running command.
    fn move_until_step(
        &self,
        [source, destination]: [&'static str; 2],
        step: &'static str,
    ) -> (String, JoinHandle<CommandResult>) {
        let (wait_for_step, path) = (self.watch_logs(source, step), self.region.get_config_path());
        let command = tokio::spawn(async move {
            run_with_config(&path, &format!("db move --cell {destination} shop")).await
        });
        (wait_for_step(), command)
    }

    pub async fn read_map(&self, cell: &str) -> CellMap {
        let network = Network::connect(self.get_config(), cell).unwrap();
        CellMap::clone(&*MapSubscription::start(&network).unwrap().wait_for_new_map().await)
    }

    async fn wait_until_empty(&self, cell: &str) {
        let has_left = async || self.read_map(cell).await.databases.is_empty();
        wait_until("the database has left", has_left).await;
    }

    async fn wait_for_control(&self) {
        wait_until("control answers", async || self.run("db list").await.is_ok()).await;
    }

    /// Returns a function that blocks until a compute node of `cell` logs `text`, and names it.
    fn watch_logs(&self, cell: &str, text: &'static str) -> impl FnOnce() -> String + use<> {
        let open_log = |node: &NodeConfig| {
            let mut file = File::open(self.region.get_log_path(&node.name)).unwrap();
            file.seek(SeekFrom::End(0)).unwrap();
            (node.name.clone(), file, String::new())
        };
        let mut logs: Vec<_> = self.list_cell_nodes(cell, Role::Compute).map(open_log).collect();
        let deadline = Instant::now() + Duration::from_secs(60);
        move || loop {
            for (name, file, content) in &mut logs {
                if file.read_to_string(content).unwrap() > 0 && content.contains(text) {
                    return name.clone();
                }
            }
            assert!(Instant::now() < deadline, "no node has logged {text:?}");
            std::thread::sleep(Duration::from_micros(100));
        }
    }
}

/// Starts two cells, and creates `shop` with `size_mib` of rows in the first. Returns its URL, and a
/// writer for each URL that `list_writer_urls` makes of it.
async fn start_loaded_region(
    size_mib: i32,
    list_writer_urls: impl FnOnce(&TestRegion, &str) -> Vec<String>,
) -> (TestRegion, String, Workload) {
    let region = TestRegion::start(2).await;
    let url = region.create_database("--cell cell1 shop").await;
    create_tables(&url, size_mib).await;
    let workload = Workload::start(&list_writer_urls(&region, &url), size_mib).await;
    (region, url, workload)
}

#[tokio::test]
async fn moves_database_under_load_and_keeps_every_url_working() {
    let region = TestRegion::start(3).await;
    let router = &region.get_config().routers[0];
    let first_url = region.create_database("--cell cell1 shop").await;
    let mut urls = vec![
        replace_hosts(&first_url, &router.client_address),
        replace_hosts(&first_url, &router.cell_addresses["cell1"]),
        first_url.clone(),
        first_url.clone(),
    ];
    create_tables(&first_url, 16).await;
    let workload = Workload::start(&urls, 16).await;
    let idle_client = connect(&first_url).await.unwrap();
    idle_client.batch_execute("SET application_name = 'idle'").await.unwrap();

    for cell in ["cell2", "cell3", "cell1", "cell2"] {
        workload.wait_for_commits().await;
        let url = region.move_database("shop", cell).await;
        assert_eq!(region.run("db url shop").await.unwrap().trim_end(), url);
        assert_eq!(region.run("db list").await.unwrap(), "shop\n");
        assert_eq!(region.run(&format!("db list --cell {cell}")).await.unwrap(), "shop\n");
        urls.push(url);
    }
    workload.wait_for_commits().await;
    let entry_count = workload.verify(&first_url).await.entries.len() as i64;
    let row = idle_client.query_one("SHOW application_name", &[]).await.unwrap();
    assert_eq!(row.get::<_, &str>(0), "idle");
    let databases = get_status(region.get_config()).await.unwrap().databases;
    assert_eq!(
        databases.iter().map(|database| database.cell.as_str()).collect::<Vec<_>>(),
        ["cell2"]
    );

    region.region.kill_node("control").unwrap();
    for url in &urls {
        let row = connect(url).await.unwrap().query_one("SELECT count(*) FROM entries", &[]).await;
        assert_eq!(row.unwrap().get::<_, i64>(0), entry_count);
    }
}

/// Kills `target` after each step of a move, while the database goes back and forth under load.
async fn kill_after_each_step(target: KillTarget) {
    let build_router_url = |region: &TestRegion, url: &str| {
        replace_hosts(url, &region.get_config().routers[0].client_address)
    };
    let list_urls = |region: &TestRegion, url: &str| {
        [vec![url.to_owned(); 2], vec![build_router_url(region, url); 2]].concat()
    };
    let (region, url, workload) = start_loaded_region(4, list_urls).await;
    let router_url = build_router_url(&region, &url);
    let mut cells = ["cell1", "cell2"];
    for step in STEPS {
        let [source, destination] = cells;
        let (source_owner, command) = region.move_until_step(cells, step);
        let node_names = match target {
            KillTarget::Control => vec!["control"],
            KillTarget::SourceOwner => vec![source_owner.as_str()],
            KillTarget::DestinationComputeNodes => {
                region.list_cell_nodes(destination, Role::Compute).map(|node| &*node.name).collect()
            }
        };
        node_names.iter().for_each(|name| region.region.kill_node(name).unwrap());
        let restart = || node_names.iter().for_each(|name| region.region.start_node(name).unwrap());
        if let KillTarget::DestinationComputeNodes = target {
            restart();
            command.await.unwrap().unwrap();
        } else {
            // Control may die before its reply to the command. The move finishes regardless.
            let result = command.await.unwrap();
            assert!(matches!(target, KillTarget::Control) || result.is_ok(), "{step}: {result:?}");
            region.wait_until_empty(source).await;
            workload.wait_for_commits().await;
            connect(&router_url).await.unwrap();
            restart();
        }
        workload.wait_for_commits().await;
        region.wait_until_healthy().await;
        region.wait_for_control().await;
        assert_eq!(region.run(&format!("db list --cell {destination}")).await.unwrap(), "shop\n");
        assert_eq!(region.run(&format!("db list --cell {source}")).await.unwrap(), "");
        cells.reverse();
    }
    workload.verify(&url).await;
    for cell in cells {
        wait_until("no unfinished copy remains", async || {
            let map = region.read_map(cell).await;
            map.moves.incoming.is_empty() && map.deleted_databases.is_empty()
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finishes_move_if_control_dies_at_any_step() {
    kill_after_each_step(KillTarget::Control).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finishes_move_if_source_owner_dies_at_any_step() {
    kill_after_each_step(KillTarget::SourceOwner).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finishes_move_if_destination_owner_dies_at_any_step() {
    kill_after_each_step(KillTarget::DestinationComputeNodes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ignores_source_owner_that_resumes_after_another_has_moved_the_database() {
    let (region, url, workload) = start_loaded_region(4, |_, url| vec![url.to_owned(); 4]).await;
    let mut cells = ["cell1", "cell2"];
    for step in &STEPS[..4] {
        let (owner, command) = region.move_until_step(cells, step);
        region.region.freeze_node(&owner).unwrap();
        command.await.unwrap().unwrap();
        workload.wait_for_commits().await;
        region.region.resume_node(&owner).unwrap();
        region.wait_until_healthy().await;
        cells.reverse();
    }
    workload.verify(&url).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumes_copy_from_checkpoint_after_takeover() {
    let (region, url, workload) = start_loaded_region(40, |_, url| vec![url.to_owned(); 4]).await;
    let (owner, command) = region.move_until_step(["cell1", "cell2"], "saved a checkpoint");
    region.region.freeze_node(&owner).unwrap();
    command.await.unwrap().unwrap();
    workload.wait_for_commits().await;
    region.region.resume_node(&owner).unwrap();
    region.wait_until_healthy().await;
    assert_eq!(
        region.read_map("cell2").await.last_database_id,
        DatabaseId(1),
        "a second copy was made"
    );
    workload.verify(&url).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finishes_move_after_both_cells_restart_from_their_disks() {
    let (region, url, workload) = start_loaded_region(4, |_, url| vec![url.to_owned(); 4]).await;
    let mut cells = ["cell1", "cell2"];
    for step in &STEPS[2..4] {
        let nodes = region.get_config().list_nodes().map(|(_, node)| node);
        let mut nodes: Vec<_> = nodes.filter(|node| node.role != Role::Gateway).collect();
        let (owner, command) = region.move_until_step(cells, step);
        nodes.sort_by_key(|node| node.name != owner);
        nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
        command.abort();
        nodes.iter().for_each(|node| region.region.start_node(&node.name).unwrap());
        region.wait_until_empty(cells[0]).await;
        workload.wait_for_commits().await;
        region.wait_until_healthy().await;
        let is_listed = async || {
            region.run(&format!("db list --cell {}", cells[1])).await == Ok("shop\n".into())
        };
        wait_until("control lists the new cell", is_listed).await;
        cells.reverse();
    }
    workload.verify(&url).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn moves_database_while_a_zone_of_each_cell_is_dark() {
    let build_gateway_url = |region: &TestRegion, url: &str| {
        let (_, gateway) = region.get_config().get_node("cell1-gateway-c1").unwrap();
        replace_hosts(url, gateway.client_address.as_ref().unwrap())
    };
    let (region, url, workload) =
        start_loaded_region(4, |region, url| vec![build_gateway_url(region, url); 4]).await;
    let list_dark_nodes = || {
        let dark_zones = [("cell1", "a"), ("cell2", "b")];
        let nodes = region.get_config().list_nodes();
        nodes.filter(move |(cell, node)| dark_zones.contains(&(&cell.name, &node.zone)))
    };
    list_dark_nodes().for_each(|(_, node)| region.region.freeze_node(&node.name).unwrap());
    for cell in ["cell2", "cell1", "cell2"] {
        workload.wait_for_commits().await;
        region.move_database("shop", cell).await;
        assert_eq!(region.run(&format!("db list --cell {cell}")).await.unwrap(), "shop\n");
    }
    workload.wait_for_commits().await;

    // The nodes that resume have missed every move.
    list_dark_nodes().for_each(|(_, node)| region.region.resume_node(&node.name).unwrap());
    region.wait_until_healthy().await;
    workload.wait_for_commits().await;
    workload.verify(&url).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_serving_while_destination_is_frozen_and_cancels_move() {
    let (region, url, workload) = start_loaded_region(4, |_, url| vec![url.to_owned(); 2]).await;
    let compute_nodes = || region.list_cell_nodes("cell2", Role::Compute);
    compute_nodes().for_each(|node| region.region.freeze_node(&node.name).unwrap());
    let (_, command) = region.move_until_step(["cell1", "cell2"], STEPS[0]);
    workload.wait_for_commits().await;
    let expected = build_failure(r#"database "shop" is being moved to cell2"#);
    assert_eq!(region.run("db delete shop").await, expected);
    assert_eq!(region.run("db rotate-password shop").await, expected);
    assert_eq!(region.run("db move --cell cell1 shop").await, expected);
    assert_eq!(region.run("db list --cell cell2").await.unwrap(), "");
    let gateway = region.list_cell_nodes("cell2", Role::Gateway).next().unwrap();
    let destination_url = replace_hosts(&url, gateway.client_address.as_ref().unwrap());
    assert_eq!(connect(&destination_url).await.err().unwrap(), "3D000");

    region.run("db move --cancel shop").await.unwrap();
    compute_nodes().for_each(|node| region.region.resume_node(&node.name).unwrap());
    let error = command.await.unwrap().unwrap_err();
    assert!(
        error.ends_with(
            "to cell2: the move of database 1 was cancelled; the database remains in cell1\n"
        ),
        "{error}"
    );
    let is_clean = async || region.read_map("cell2").await.moves.incoming.is_empty();
    wait_until("control has discarded the copy", is_clean).await;
    let new_url = region.move_database("shop", "cell2").await;
    workload.wait_for_commits().await;
    workload.verify(&new_url).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waits_for_transaction() {
    let region = TestRegion::start(2).await;
    let url = region.create_database("--cell cell1 shop").await;
    let client = connect(&url).await.unwrap();
    client.batch_execute("CREATE TABLE item (id serial)").await.unwrap();
    client.batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1)").await.unwrap();
    let (_, command) = region.move_until_step(["cell1", "cell2"], STEPS[1]);
    let wait_for_postponement = || {
        let wait_for_log = region.watch_logs("cell1", "postponed the cutover");
        tokio::task::spawn_blocking(wait_for_log)
    };
    wait_for_postponement().await.unwrap();
    client.batch_execute("INSERT INTO item DEFAULT VALUES").await.unwrap();
    // A forced cutover happens after five.
    for _ in 0..6 {
        wait_for_postponement().await.unwrap();
    }
    client.batch_execute("COMMIT").await.unwrap();
    command.await.unwrap().unwrap();
    assert_eq!(client.query_one("SELECT lastval()", &[]).await.unwrap().get::<_, i64>(0), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stops_forcing_when_its_command_has_ended() {
    let region = TestRegion::start(2).await;
    let client = connect(&region.create_database("--cell cell1 shop").await).await.unwrap();
    client.batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1)").await.unwrap();
    let cell = &region.get_config().cells[0];
    let (_, command) = region.move_until_step(["cell1", "cell2"], "postponed the cutover");
    // This is the only request of a `db move --force` that is interrupted.
    let database = *region.read_map("cell1").await.databases.keys().next().unwrap();
    let (network, request) = (
        Network::connect(region.get_config(), "cell1").unwrap(),
        MoveMessage::ForceCutover(database),
    );
    let send_requests = async {
        for node in cell.list_nodes(Role::Compute) {
            let timeout = Duration::from_secs(30);
            network.send_request(node.id, Channel::Move, &request, timeout).await.unwrap();
        }
    };
    tokio::task::LocalSet::new().run_until(send_requests).await;
    // A forced cutover happens after five.
    for _ in 0..6 {
        let wait_for_log = region.watch_logs("cell1", "postponed the cutover");
        tokio::task::spawn_blocking(wait_for_log).await.unwrap();
    }
    client.batch_execute("COMMIT").await.unwrap();
    command.await.unwrap().unwrap();
}

/// Kills cell2 while an open transaction postpones the cutover of `shop`, whose copy is complete.
async fn kill_destination_before_cutover(region: &TestRegion, url: &str) {
    let holder = connect(url).await.unwrap();
    holder.batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1)").await.unwrap();
    region.move_until_step(["cell1", "cell2"], "postponed the cutover").1.abort();
    let nodes = &region.get_config().cells[1].nodes;
    nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_idle_database_whose_destination_has_failed_since_its_copy() {
    let region = TestRegion::start(2).await;
    let url = region.create_database("--cell cell1 shop").await;
    write_value(&url, 1).await;
    let wait_for_resumption = region.watch_logs("cell1", "resumed the database");
    kill_destination_before_cutover(&region, &url).await;
    tokio::task::spawn_blocking(wait_for_resumption).await.unwrap();
    assert_eq!(read_value(&url).await, Ok(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_and_cancels_decided_move_to_lost_cell() {
    let region = TestRegion::start(2).await;
    // Without a page, the cutover needs nothing of the destination.
    let url = region.create_database("--cell cell1 shop").await;
    kill_destination_before_cutover(&region, &url).await;
    wait_until("the status shows the move", async || {
        region.run("status").await.unwrap().contains("cannot finish the move of shop to cell2")
    })
    .await;

    for node in &region.get_config().cells[1].nodes {
        if node.role == Role::Log {
            std::fs::remove_dir_all(&node.data_dir).unwrap();
        }
        region.region.start_node(&node.name).unwrap();
    }
    region.run("db move --cancel shop").await.unwrap();
    wait_until("the name is free", async || region.run("db create shop").await.is_ok()).await;
    region.wait_until_healthy().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumes_database_if_destination_stalls_in_last_pass() {
    let (region, url, workload) = start_loaded_region(1, |_, url| vec![url.to_owned(); 2]).await;
    let reader = connect(&url).await.unwrap();
    reader.batch_execute("BEGIN; SELECT count(*) FROM filler").await.unwrap();
    let wait_for_resumption = region.watch_logs("cell1", "resumed the database");
    let (_, command) = region.move_until_step(["cell1", "cell2"], "postponed the cutover");
    let compute_nodes = || region.list_cell_nodes("cell2", Role::Compute);
    compute_nodes().for_each(|node| region.region.freeze_node(&node.name).unwrap());
    reader.batch_execute("COMMIT").await.unwrap();
    wait_for_resumption();
    workload.wait_for_commits().await;
    compute_nodes().for_each(|node| region.region.resume_node(&node.name).unwrap());
    let new_url = command.await.unwrap().unwrap();
    workload.wait_for_commits().await;
    workload.verify(new_url.trim_end()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn aborts_move_of_database_that_is_quarantined_meanwhile() {
    let region = TestRegion::start(2).await;
    let url = region.create_database("--cell cell1 shop").await;
    write_value(&url, 1).await;
    let compute_nodes = || region.list_cell_nodes("cell2", Role::Compute);
    compute_nodes().for_each(|node| region.region.freeze_node(&node.name).unwrap());
    let (_, command) = region.move_until_step(["cell1", "cell2"], STEPS[0]);
    let network = Network::connect(region.get_config(), "cell1").unwrap();
    let record_crashes = async move || {
        let mut client = MapClient::new(&network);
        for boot in [1, 2].map(BootId) {
            let crash = Crash { boot, cause: CrashCause::Abort, unix_seconds: 0 };
            let change = MapChange::RecordCrash { database: DatabaseId(1), crash };
            let version = client.change_map(change, Duration::from_secs(30)).await.unwrap();
            network.deliver_map(version).await;
        }
    };
    run_on_event_loop(record_crashes).await.unwrap();
    compute_nodes().for_each(|node| region.region.resume_node(&node.name).unwrap());
    let error = command.await.unwrap().unwrap_err();
    assert!(
        error.ends_with("database 1 is quarantined; the database remains in cell1\n"),
        "{error}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cancels_move_that_waits_for_its_turn() {
    let region =
        TestRegion::start_with(2, |config, _| config.cells[0].settings.group_count = 2).await;
    // Every other database is in the same group, and so has the same owner.
    for url in region.create_database("--cell cell1 first a second b shop").await.lines() {
        write_value(url, 1).await;
    }
    region
        .list_cell_nodes("cell2", Role::Compute)
        .for_each(|node| region.region.freeze_node(&node.name).unwrap());
    let start_move = |name: &'static str| {
        let path = region.region.get_config_path();
        tokio::spawn(async move {
            run_with_config(&path, &format!("db move --cell cell2 {name}")).await
        })
    };
    let blocked_commands = ["first", "second"].map(start_move);
    wait_until("two copies have begun", async || {
        region.read_map("cell2").await.moves.incoming.len() == 2
    })
    .await;
    let command = start_move("shop");
    wait_until("the move has ended", async || {
        region.run("db move --cancel shop").await.unwrap();
        command.is_finished()
    })
    .await;
    assert!(command.await.unwrap().unwrap_err().contains("database 5 was cancelled"));
    assert!(!blocked_commands.iter().any(JoinHandle::is_finished));
}

/// Sends a page of `length` bytes for the first database of a new cell to the owner of its group.
async fn import_page(
    network: &Network,
    source_epoch: Option<Epoch>,
    sequence: u64,
    length: usize,
) -> ImportOutcome {
    let (database, group, timeout) = (DatabaseId(1), GroupId(1), Duration::from_secs(30));
    let mut epoch = Epoch::default();
    for node in network.list_peers(Role::Log) {
        let reply = network.send_request(node, Channel::Map, &MapMessage::GetStatus, timeout);
        let Ok(MapMessage::Status(status)) = reply.await else { panic!("no status") };
        let replicas = status.replicas.iter().filter(|replica| replica.group == group);
        epoch = replicas.map(|replica| replica.promised).fold(epoch, Epoch::max);
    }
    let pages = vec![(0, vec![0; length].into())];
    let request = ImportMessage::Write(ImportPages {
        group,
        epoch,
        database,
        source_epoch,
        sequence,
        page_count: 1,
        pages,
    });
    let reply = network.send_request(epoch.node, Channel::Control, &request, timeout);
    let Ok(ImportMessage::Reply { outcome, .. }) = reply.await else { panic!("no reply") };
    outcome
}

#[tokio::test]
async fn refuses_pages_of_former_source_after_resumption_and_activation() {
    let region = TestRegion::start(2).await;
    region.create_database("--cell cell1 shop").await;
    let database = DatabaseId(1);
    let entry = region.read_map("cell1").await.databases[&database].clone();
    let network = Network::connect(region.get_config(), "cell2").unwrap();
    let [first, second] = [1, 2].map(|counter| MoveAttempt {
        database,
        // Control discards no copy whose move the source has yet to show.
        begin_version: u64::MAX,
        epoch: Epoch { counter, ..Epoch::default() },
    });
    let source_cell = || "cell1".to_owned();
    let steps = [
        (
            MoveChange::Prepare(IncomingMove { source_cell: source_cell(), attempt: first, entry }),
            vec![first],
        ),
        (
            MoveChange::Resume { database, source_cell: source_cell(), attempt: second },
            vec![first, second],
        ),
        (
            MoveChange::Activate {
                database,
                source_cell: source_cell(),
                attempt: second,
                lsn_offset: 1,
            },
            vec![second],
        ),
    ];
    let send_requests = async move || {
        let (mut client, mut outcomes) = (MapClient::new(&network), Vec::new());
        for ((step, attempts), sequence) in steps.into_iter().zip(1..) {
            let version = client.change_map(MapChange::Move(step), Duration::from_secs(30)).await;
            network.deliver_map(version.unwrap()).await;
            for attempt in attempts {
                outcomes
                    .push(import_page(&network, Some(attempt.epoch), sequence, PAGE_SIZE).await);
            }
        }
        outcomes
    };
    let (committed, refused) = (ImportOutcome::Committed, ImportOutcome::NotNew);
    assert_eq!(
        run_on_event_loop(send_requests).await.unwrap(),
        [committed, refused, committed, refused]
    );
}

/// A source that was rolled back to snapshots can repeat the identity of an attempt, with other pages.
#[tokio::test]
async fn confirms_no_unwritten_page_to_source_that_repeats_attempt() {
    let region = TestRegion::start(2).await;
    region.create_database("--cell cell1 shop").await;
    let database = DatabaseId(1);
    let entry = region.read_map("cell1").await.databases[&database].clone();
    let network = Network::connect(region.get_config(), "cell2").unwrap();
    let attempt = MoveAttempt { database, begin_version: u64::MAX, epoch: Epoch::default() };
    let step = MoveChange::Prepare(IncomingMove { source_cell: "cell1".into(), attempt, entry });
    let send_requests = async move || {
        let (mut client, mut outcomes) = (MapClient::new(&network), Vec::new());
        let version = client.change_map(MapChange::Move(step), Duration::from_secs(30)).await;
        network.deliver_map(version.unwrap()).await;
        for (sequence, length) in [(2, PAGE_SIZE), (2, PAGE_SIZE), (2, 1), (1, PAGE_SIZE)] {
            outcomes.push(import_page(&network, Some(attempt.epoch), sequence, length).await);
        }
        outcomes
    };
    let (committed, refused) = (ImportOutcome::Committed, ImportOutcome::NotNew);
    assert_eq!(
        run_on_event_loop(send_requests).await.unwrap(),
        [committed, committed, refused, refused]
    );
}

#[tokio::test]
async fn commits_repeated_import_once_and_ignores_delayed_one() {
    let region = TestRegion::start(1).await;
    region.create_database("shop").await;
    let network = Network::connect(region.get_config(), "cell1").unwrap();
    let send_requests = async move || {
        let mut outcomes = Vec::new();
        // A page of the wrong size is refused only if the request is applied.
        for (sequence, length) in [(2, PAGE_SIZE), (2, 1), (1, 1), (3, 1)] {
            outcomes.push(import_page(&network, None, sequence, length).await);
        }
        outcomes
    };
    let (committed, refused) =
        (ImportOutcome::Committed, ImportOutcome::InvalidPageSize { page_number: 0, length: 1 });
    assert_eq!(
        run_on_event_loop(send_requests).await.unwrap(),
        [committed, committed, committed, refused]
    );
}

#[tokio::test]
async fn refuses_move_to_cell_without_archive_and_drops_forwards() {
    let region = TestRegion::start_with(2, |config, directory| {
        config.cells[1].archive = Some(ArchiveLocation::Directory(directory.join("archive")));
    })
    .await;
    let old_url = region.create_database("--cell cell1 shop").await;
    write_value(&old_url, 1).await;
    let url = region.move_database("shop", "cell2").await;
    let expected = r#"cell1 has no archive, so the move would end the backups of database "shop""#;
    assert_eq!(region.run("db move --cell cell1 shop").await, build_failure(expected));
    assert_eq!(read_value(&old_url).await, Ok(1));
    assert_eq!(region.run("db move --drop-forwards shop").await, Ok(String::new()));
    assert_eq!(read_value(&old_url).await, Err("3D000".to_owned()));
    assert_eq!(read_value(&url).await, Ok(1));
}

#[tokio::test]
async fn resolves_commit_from_its_receipt_in_the_new_cell() {
    let region = TestRegion::start(2).await;
    let url = region.create_database("--cell cell1 shop").await;
    write_value(&url, 1).await;
    // The request commits, and then waits for the row lock before it has sent any reply.
    let sql =
        "BEGIN; INSERT INTO item VALUES (2); COMMIT; UPDATE item SET value = 3 WHERE value = 1";
    let read_values = async || {
        let sql = "SELECT array_agg(value ORDER BY value) FROM item";
        connect(&url).await.unwrap().query_one(sql, &[]).await.unwrap().get::<_, Vec<i32>>(0)
    };
    let mut attempt_count = 0;
    let (holder, request) = loop {
        attempt_count += 1;
        assert!(attempt_count <= 5, "the request never waited for the holder's row lock");
        let (holder, writer) = (connect(&url).await.unwrap(), connect(&url).await.unwrap());
        let lock =
            "BEGIN; SELECT value FROM item FOR UPDATE; UPDATE item SET value = 0 WHERE value = 1";
        holder.batch_execute(lock).await.unwrap();
        let large_sql = format!("{sql} /* {} */", "x".repeat(8 << 20));
        let request = tokio::spawn(async move { writer.batch_execute(&large_sql).await });
        wait_until("the request has committed", async || read_values().await != [1]).await;
        if read_values().await == [1, 2] {
            break (holder, request);
        }
        // A takeover, which a busy machine can cause, has ended the holder's transaction too early.
        request.await.unwrap().unwrap();
        assert_eq!(
            holder.batch_execute("COMMIT").await.map_err(get_sqlstate),
            Err("40001".to_owned())
        );
        assert_eq!(read_values().await, [2, 3]);
        holder.batch_execute("DELETE FROM item; INSERT INTO item VALUES (1)").await.unwrap();
    };

    region.run("db move --force --cell cell2 shop").await.unwrap();
    request.await.unwrap().unwrap();
    assert_eq!(holder.batch_execute("COMMIT").await.map_err(get_sqlstate), Err("40001".to_owned()));
    assert_eq!(read_values().await, [2, 3]);
}

#[tokio::test]
async fn forwards_with_tls() {
    let region = TestRegion::start_with(2, enable_tls).await;
    let (config, url) = (region.get_config(), region.create_database("--cell cell1 shop").await);
    let open_client = async |url: &str| connect_with_tls(config, url).await.unwrap();
    let client = open_client(&url).await;
    client.batch_execute("CREATE TABLE item AS SELECT 42 AS value").await.unwrap();
    let new_url = region.move_database("shop", "cell2").await;
    let mut clients = vec![client];
    let router = &config.routers[0];
    for address in [&router.client_address, &router.cell_addresses["cell1"]] {
        clients.push(open_client(&replace_hosts(&url, address)).await);
    }
    clients.extend([open_client(&url).await, open_client(&new_url).await]);
    for client in clients {
        let row =
            client.query_one("SELECT value, repeat('x', 5000000) FROM item", &[]).await.unwrap();
        assert_eq!((row.get(0), row.get::<_, &str>(1).len()), (42, 5_000_000));
    }
}

#[tokio::test]
async fn cancels_rotates_and_deletes_through_old_url() {
    let region = TestRegion::start(2).await;
    let old_url = region.create_database("--cell cell1 shop").await;
    // The database has no page yet.
    let url = region.move_database("shop", "cell2").await;
    assert_eq!(region.move_database("shop", "cell2").await, url);
    write_value(&old_url, 1).await;
    let expected = build_failure(r#"database "shop" already exists"#);
    assert_eq!(region.run("db create --cell cell1 shop").await, expected);

    let (holder, waiter) = (connect(&url).await.unwrap(), connect(&old_url).await.unwrap());
    let sql = "BEGIN; SELECT value FROM item FOR UPDATE";
    holder.batch_execute(sql).await.unwrap();
    let token = waiter.cancel_token();
    let query = tokio::spawn(async move { waiter.batch_execute(sql).await });
    wait_until("the query ends", async || {
        token.cancel_query(NoTls).await.unwrap();
        query.is_finished()
    })
    .await;
    assert_eq!(query.await.unwrap().map_err(get_sqlstate), Err("57014".to_owned()));

    let rotated_url = region.run("db rotate-password shop").await.unwrap();
    let gateway = region.list_cell_nodes("cell1", Role::Gateway).next().unwrap();
    let rotated_url =
        replace_hosts(rotated_url.trim_end(), gateway.client_address.as_ref().unwrap());
    assert_eq!(read_value(&old_url).await, Err("28P01".to_owned()));
    assert_eq!(read_value(&rotated_url).await, Ok(1));

    region.run("db delete shop").await.unwrap();
    assert_eq!(read_value(&rotated_url).await, Err("3D000".to_owned()));
    assert_eq!(region.read_map("cell1").await.moves, Default::default());
    let url = region.create_database("--cell cell1 shop").await;
    assert_eq!(read_value(&url).await, Err("42P01".to_owned()));
}

#[tokio::test]
async fn bounds_forwarded_connections_and_closes_those_to_dark_gateway() {
    let region = TestRegion::start_with(3, |config, _| {
        config.cells[0].settings.max_client_connections = 8;
        config.cells[0].settings.planned_connections = 1.0;
    })
    .await;
    let gateway = region.list_cell_nodes("cell1", Role::Gateway).next().unwrap();
    let address = gateway.client_address.as_ref().unwrap();
    let url = replace_hosts(&region.create_database("--cell cell1 shop").await, address);
    let other_url = replace_hosts(&region.create_database("--cell cell1 other").await, address);
    region.move_database("shop", "cell2").await;
    let clients = [connect(&url).await.unwrap(), connect(&url).await.unwrap()];
    assert_eq!(connect(&url).await.err().unwrap(), "53300");
    write_value(&other_url, 1).await;
    region.move_database("other", "cell3").await;
    assert_eq!(read_value(&other_url).await, Ok(1));

    region.region.freeze_node("cell2-gateway-a1").unwrap();
    wait_until("the connections close", async || clients.iter().all(|client| client.is_closed()))
        .await;
    write_value(&url, 2).await;
}

#[tokio::test]
async fn releases_locks_of_frozen_forwarding_gateway_and_keeps_its_idle_session() {
    let region = TestRegion::start(2).await;
    let gateway = region.list_cell_nodes("cell1", Role::Gateway).next().unwrap();
    let address = gateway.client_address.as_ref().unwrap();
    let old_url = replace_hosts(&region.create_database("--cell cell1 shop").await, address);
    let url = region.move_database("shop", "cell2").await;
    write_value(&url, 1).await;
    let (holder, idle_client) =
        (connect(&old_url).await.unwrap(), connect(&old_url).await.unwrap());
    holder.batch_execute("BEGIN; SELECT value FROM item FOR UPDATE").await.unwrap();

    region.region.freeze_node(&gateway.name).unwrap();
    wait_until("the row lock is free", async || {
        let Ok(client) = connect(&url).await else { return false };
        client.batch_execute("SELECT value FROM item FOR UPDATE NOWAIT").await.is_ok()
    })
    .await;
    region.region.resume_node(&gateway.name).unwrap();
    assert!(holder.batch_execute("COMMIT").await.is_err());
    idle_client.batch_execute("SELECT 1").await.unwrap();
}

#[tokio::test]
async fn refuses_move_to_full_cell() {
    let region = TestRegion::start_with(2, |config, _| {
        config.cells[1].settings.max_client_connections = 50;
        config.cells[1].settings.planned_connections = 100.0;
    })
    .await;
    region.create_database("--cell cell1 first second").await;
    region.move_database("first", "cell2").await;
    let expected = build_failure(
        "the pool is full: cell2 has room for 1 databases with a zone gone, limited by gateway connections",
    );
    assert_eq!(region.run("db move --cell cell2 second").await, expected);
    region.move_database("first", "cell1").await;
    region.move_database("second", "cell2").await;
}

#[tokio::test]
async fn restores_moved_database_from_either_archive() {
    let region = TestRegion::start_with(2, |config, directory| {
        for cell in &mut config.cells {
            cell.archive = Some(ArchiveLocation::Directory(directory.join(&cell.name)));
            cell.settings.archive_interval_ms = 100;
        }
    })
    .await;
    let restore = async |options: &str| {
        let url = region.run(format!("db restore shop copy {options}").trim_end()).await?;
        let value = read_value(url.trim_end()).await;
        region.run("db delete copy").await.unwrap();
        value
    };
    let url = region.create_database("--cell cell1 shop").await;
    write_value(&url, 1).await;
    wait_until("the source is archived", async || restore("").await == Ok(1)).await;
    let before_move = format!("--time {}", celldb_archive::Timestamp::now());
    region.move_database("shop", "cell2").await;
    connect(&url).await.unwrap().batch_execute("UPDATE item SET value = 2").await.unwrap();
    wait_until("the destination is archived", async || restore("").await == Ok(2)).await;
    assert_eq!(restore(&before_move).await, Ok(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement; SIZE_MIB and WRITER_COUNT set its parameters"]
async fn measure_write_pause() {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (size_mib, writer_count) =
        (read_variable("SIZE_MIB", 256), read_variable("WRITER_COUNT", 32));
    let region = TestRegion::start(2).await;
    let mut url = region.create_database("--cell cell1 shop").await;
    create_tables(&url, size_mib).await;
    // The first run moves nothing, and shows the latency without a move.
    for cell in ["cell1", "cell2", "cell1", "cell2"] {
        let workload = Workload::start(&vec![url.clone(); writer_count as usize], size_mib).await;
        let start_time = Instant::now();
        tokio::time::sleep(Duration::from_secs(2)).await;
        let (config, move_start_time) = (region.get_config().clone(), Instant::now());
        let run_move =
            async move || celldb_control::move_database(&config, "shop", cell, false, drop).await;
        url = run_on_event_loop(run_move).await.unwrap().unwrap();
        let move_time = move_start_time.elapsed();
        tokio::time::sleep(Duration::from_secs(2)).await;
        let run_time = start_time.elapsed();
        let report = workload.verify(&url).await;
        println!(
            "{size_mib} MiB to {cell}: move {move_time:.1?}, slowest write {:.0?}, {:.0} commits/s, {} retries",
            report.max_latency,
            report.entries.len() as f64 / run_time.as_secs_f64(),
            report.retry_count
        );
        let reset =
            "DELETE FROM entries; UPDATE filler SET update_count = 0 WHERE update_count > 0";
        connect(&url).await.unwrap().batch_execute(reset).await.unwrap();
    }
}
