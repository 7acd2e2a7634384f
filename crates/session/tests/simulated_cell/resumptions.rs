//! Sessions that a proxy resumes through another gateway. `faults.rs` has the random runs.

use std::rc::Rc;

use celldb_gateway::multiplexer::{Delivery, ExportedSession};
use celldb_postgres_wire::backend::find_error_state;
use celldb_postgres_wire::list_frames;
use celldb_protocol::credentials::{Access, Login};
use celldb_protocol::encoding::decode;
use celldb_protocol::proxy::{
    CONTROL_TAG, FRAME_HEADER_BYTES, FromProxy, ProxyReply, ProxyRetry, SessionSnapshot,
    StatementHeader, ToProxy,
};
use celldb_protocol::session::{
    IsolationLevel, Phase, SessionState, TransactionModes, TransactionState,
};
use celldb_proxy::SessionCopy;

use crate::cell::{
    DATABASE, GATEWAYS, GROUP, SimulatedCell, create_session_state, run_scenario, sleep_millis,
};
use crate::client::{Client, Messages};
use crate::proxy::ProxyInput;

fn send_input(client: &Client, input: ProxyInput) {
    client.proxy.as_ref().unwrap().send(input);
}

/// The gateway that is left never learns it.
fn switch_gateway(client: &Client) {
    send_input(client, ProxyInput::Switch(3_000_000));
}

async fn connect_with_table(cell: &Rc<SimulatedCell>) -> Client {
    let mut client = Client::connect_through_proxy(cell, 0).await;
    let answer = client.query("CREATE TABLE items (id serial PRIMARY KEY, count int)").await;
    assert_eq!(answer, "CREATE TABLE; idle");
    client
}

#[test]
fn keeps_settings_statements_and_sequence_values() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("SET app.tenant = 'a'; SET TimeZone = 'Asia/Tokyo'").await;
        client
            .send(Messages::new().parse("add", "INSERT INTO items VALUES (DEFAULT)").sync())
            .await;
        client.query("PREPARE last AS SELECT lastval(); INSERT INTO items VALUES (DEFAULT)").await;
        let process_id = client.query("SELECT pg_backend_pid()").await;
        for expected_value in 1..=3 {
            switch_gateway(&client);
            assert_eq!(client.query("SELECT pg_backend_pid()").await, process_id);
            let expected = format!("<lastval>; ({expected_value}); SELECT 1; idle");
            assert_eq!(client.query("EXECUTE last").await, expected);
            let answer = client.send(Messages::new().run_prepared("add", &[]).sync()).await;
            assert_eq!(answer, "bound; INSERT 0 1; idle");
        }
        let text = "SELECT current_setting('app.tenant') || current_setting('TimeZone') AS a";
        assert_eq!(client.query(text).await, "<a>; (aAsia/Tokyo); SELECT 1; idle");
    });
}

#[test]
fn a_commit_whose_reply_is_lost_succeeds_once_after_a_long_pause() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("BEGIN; INSERT INTO items VALUES (DEFAULT)").await;
        sleep_millis(130_000).await;
        send_input(&client, ProxyInput::DropOutput);
        client.submit(Messages::new().query("COMMIT"));
        sleep_millis(100).await;
        switch_gateway(&client);
        assert_eq!(client.receive().await, "COMMIT; idle");
        assert_eq!(client.query("SELECT id FROM items").await, "<id>; (1); SELECT 1; idle");
    });
}

#[test]
fn an_open_transaction_fails_and_releases_its_locks() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("INSERT INTO items VALUES (1, 0)").await;
        client.query("BEGIN; UPDATE items SET count = 1").await;
        send_input(&client, ProxyInput::DelayInput(500));
        client.submit(Messages::new().query("COMMIT"));
        switch_gateway(&client);
        assert_eq!(client.receive().await, "ERROR 40001; idle");
        sleep_millis(1000).await;
        let answer = client.query("UPDATE items SET count = count + 10 RETURNING count").await;
        assert_eq!(answer, "<count>; (10); UPDATE 1; idle");
    });
}

#[test]
fn a_frozen_gateway_cannot_run_a_request_after_its_session_has_ended() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        cell.fail_over(true);
        send_input(&client, ProxyInput::DelayInput(2000));
        client.submit(Messages::new().query("INSERT INTO items VALUES (DEFAULT)"));
        switch_gateway(&client);
        assert_eq!(client.receive().await, "INSERT 0 1; idle");
        drop(client);
        cell.fail_over(true);
        sleep_millis(5000).await;
        let answer = Client::connect(&cell, 1).await.query("SELECT id FROM items").await;
        assert_eq!(answer, "<id>; (1); SELECT 1; idle");
    });
}

#[test]
fn a_cancellation_follows_the_request() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.submit(Messages::new().query("SELECT pg_sleep(1000)"));
        sleep_millis(200).await;
        send_input(&client, ProxyInput::DelayInput(500));
        client.cancel();
        switch_gateway(&client);
        assert!(client.receive().await.ends_with("ERROR 57014; idle"));
        assert_eq!(client.query("SELECT 1 AS a").await, "<a>; (1); SELECT 1; idle");
    });
}

#[test]
fn a_gateway_that_shuts_down_fails_no_transaction() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("BEGIN; INSERT INTO items VALUES (1)").await;
        cell.gateways[0].update(|multiplexer| multiplexer.begin_shutdown());
        assert_eq!(client.query("COMMIT").await, "COMMIT; idle");
        assert_eq!(client.query("INSERT INTO items VALUES (2)").await, "INSERT 0 1; idle");
        cell.network.set_cut(GATEWAYS[0], cell.get_owner_id(), true);
        cell.network.set_cut(GATEWAYS[0], GATEWAYS[1], true);
        assert_eq!(client.query("SELECT id FROM items").await, "<id>; (1); (2); SELECT 2; idle");
    });
}

async fn transfer_session(client: &Client) {
    send_input(client, ProxyInput::Transfer);
    sleep_millis(500).await;
}

#[test]
fn a_transfer_keeps_locks_temporary_tables_and_cursors() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("SELECT pg_advisory_lock(1); CREATE TEMP TABLE drafts AS SELECT 7 AS a").await;
        client.query("DECLARE rows CURSOR WITH HOLD FOR SELECT 8 AS a").await;
        cell.gateways[0].update(|multiplexer| multiplexer.begin_shutdown());
        sleep_millis(5000).await;
        transfer_session(&client).await;
        cell.network.set_cut(GATEWAYS[0], cell.get_owner_id(), true);
        cell.network.set_cut(GATEWAYS[0], GATEWAYS[1], true);
        sleep_millis(5000).await;
        let mut other = Client::connect(&cell, 1).await;
        let try_lock = "SELECT pg_try_advisory_lock(1) AS a";
        assert_eq!(other.query(try_lock).await, "<a>; (f); SELECT 1; idle");
        assert_eq!(client.query("TABLE drafts").await, "<a>; (7); SELECT 1; idle");
        assert_eq!(client.query("FETCH rows").await, "<a>; (8); FETCH 1; idle");
    });
}

#[test]
fn a_transferred_lock_follows_a_handoff_and_ends_with_a_takeover() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("SELECT pg_advisory_lock(1)").await;
        transfer_session(&client).await;
        assert!(cell.migrate_sessions().await);
        cell.fail_over(false);
        let mut other = Client::connect(&cell, 0).await;
        let answer = other.query("SELECT pg_try_advisory_lock(1) AS a").await;
        assert_eq!(answer, "<a>; (f); SELECT 1; idle");
        sleep_millis(500).await;
        transfer_session(&client).await;
        cell.fail_over(false);
        assert_eq!(client.receive().await, "FATAL 08006");
    });
}

#[test]
fn a_transfer_keeps_every_notification_in_order() {
    run_scenario(async |cell| {
        let mut listener = connect_with_table(&cell).await;
        listener.query("LISTEN events").await;
        let mut sender = Client::connect(&cell, 0).await;
        for index in 0..200 {
            if index % 50 == 10 {
                send_input(&listener, ProxyInput::Transfer);
            }
            sender.query(&format!("NOTIFY events, '{index}'")).await;
            sleep_millis(5).await;
        }
        for index in 0..200 {
            let notification = listener.receive().await;
            let mut words = notification.split(|character: char| !character.is_ascii_digit());
            assert_eq!(
                words.rfind(|word| !word.is_empty()),
                Some(&*index.to_string()),
                "{notification}"
            );
        }
    });
}

#[test]
fn a_transferred_role_outlives_its_password_until_it_resumes() {
    run_scenario(async |cell| {
        let mut owner = connect_with_table(&cell).await;
        let access = create_user(&mut owner, "clerk", "").await;
        let mut clerk = Client::connect_user_through_proxy(&cell, 0, access).await;
        owner.query("ALTER ROLE clerk NOLOGIN PASSWORD NULL").await;
        transfer_session(&clerk).await;
        for _ in 0..2 {
            assert_eq!(clerk.query("SELECT 1 AS a").await, "<a>; (1); SELECT 1; idle");
            cell.fail_over(true);
        }
        switch_gateway(&clerk);
        sleep_millis(500).await;
        assert_eq!(clerk.query("SELECT 1").await, "FATAL 28P01");
    });
}

#[test]
fn a_forwarded_session_departs_between_two_transactions() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("BEGIN; SELECT 1").await;
        assert!(cell.gateways[0].update(|multiplexer| multiplexer.advance_departure(client.id)));
        assert_eq!(client.query("COMMIT").await, "COMMIT; idle");
        assert_eq!(client.query("BEGIN").await, "FATAL 57P03");
    });
}

#[test]
fn a_lock_holder_gets_the_result_of_its_commit_before_a_takeover_ends_it() {
    let insert = "INSERT INTO items VALUES (1)";
    for (messages, expected) in [
        (Messages::new().query(insert), "INSERT 0 1; idle"),
        (Messages::new().run(insert).sync(), "parsed; bound; INSERT 0 1; idle"),
        (Messages::new().query(insert).query("SELECT 1"), "FATAL 08007"),
    ] {
        run_scenario(async |cell| {
            connect_with_table(&cell).await;
            let mut client = Client::connect(&cell, 0).await;
            client.query("SELECT pg_advisory_lock(1)").await;
            cell.get_log().set_stalled(true);
            client.submit(messages);
            sleep_millis(100).await;
            cell.fail_over(true);
            assert_eq!(client.receive().await, expected);
            if expected.ends_with("idle") {
                assert_eq!(client.receive().await, "FATAL 08006");
            }
        });
    }
}

#[test]
fn a_takeover_reports_no_new_lock_whatever_the_session_has_retained() {
    const CLAIM: &str = "INSERT INTO items SELECT 7 WHERE pg_try_advisory_lock(7)";
    for setup in
        ["SELECT", "LISTEN jobs", "CREATE TEMP TABLE drafts ()", "SELECT pg_advisory_lock(1)"]
    {
        for text in [CLAIM, "INSERT INTO claims VALUES (7)"] {
            run_scenario(async |cell| {
                let deferred_claim = "CREATE TABLE claims (id int);
                    CREATE FUNCTION claim() RETURNS trigger LANGUAGE plpgsql
                        AS 'BEGIN PERFORM pg_advisory_lock(7); RETURN NULL; END';
                    CREATE CONSTRAINT TRIGGER claim AFTER INSERT ON claims INITIALLY DEFERRED
                        FOR EACH ROW EXECUTE FUNCTION claim()";
                let answer = connect_with_table(&cell).await.query(deferred_claim).await;
                assert!(!answer.contains("ERROR"), "{answer}");
                let mut client = Client::connect(&cell, 0).await;
                client.query(setup).await;
                cell.get_log().set_stalled(true);
                client.submit(Messages::new().query(text));
                sleep_millis(100).await;
                cell.fail_over(true);
                assert_eq!(client.receive().await, "FATAL 08007", "{setup}; {text}");
            });
        }
    }
}

#[test]
fn a_cancellation_without_a_gateway_does_not_affect_a_later_request() {
    let mut copy = SessionCopy::after_login();
    let reply = ProxyReply { is_last: true, ..ProxyReply::default() };
    let (request, mut output) = (Messages::new().query("SELECT 1").0, Vec::new());
    copy.handle_frame(ToProxy::Reply(reply).encode_frame(), &mut output).unwrap();
    copy.cancel_request();
    copy.begin_request(request.clone().into());
    copy.write_unsent(&mut output);
    assert_eq!(output[FRAME_HEADER_BYTES..], request);
}

#[test]
fn a_block_keeps_the_time_of_its_begin() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("BEGIN ISOLATION LEVEL READ COMMITTED").await;
        let answer =
            Client::connect(&cell, 1).await.query("SELECT clock_timestamp()::text AS a").await;
        let time = answer.split(['(', ')']).nth(1).unwrap();
        switch_gateway(&client);
        let answer = client.query(&format!("SELECT now() <= '{time}' AS a")).await;
        assert_eq!(answer, "<a>; (t); SELECT 1; open");
    });
}

#[test]
fn a_terminated_session_does_not_resume() {
    run_scenario(async |cell| {
        let (mut client, mut operator) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        send_input(&client, ProxyInput::DropOutput);
        client.submit(Messages::new().query("SELECT pg_sleep(1); INSERT INTO items VALUES (1)"));
        sleep_millis(100).await;
        let text = "SELECT pg_terminate_backend(pid) AS a FROM pg_stat_activity \
            WHERE pid <> pg_backend_pid()";
        assert_eq!(operator.query(text).await, "<a>; (t); SELECT 1; idle");
        switch_gateway(&client);
        assert_eq!(client.receive().await, "FATAL 08007");
        sleep_millis(2000).await;
        assert_eq!(operator.query("SELECT id FROM items").await, "<id>; SELECT 0; idle");
    });
}

#[test]
fn a_terminated_session_does_not_resume_on_the_next_owner() {
    for is_detached in [false, true] {
        run_scenario(async |cell| {
            let (mut client, mut operator) =
                (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
            if is_detached {
                cell.fail_over_to_new_process(true);
                sleep_millis(1000).await;
            }
            send_input(&client, ProxyInput::DropOutput);
            let text = "SELECT pg_terminate_backend(pid) AS a FROM pg_stat_activity \
                WHERE pid <> pg_backend_pid()";
            assert_eq!(operator.query(text).await, "<a>; (t); SELECT 1; idle");
            cell.fail_over_to_new_process(false);
            switch_gateway(&client);
            assert_eq!(client.query("INSERT INTO items VALUES (1)").await, "FATAL 57P01");
            assert_eq!(operator.query("SELECT id FROM items").await, "<id>; SELECT 0; idle");
        });
    }
}

#[test]
fn a_session_does_not_resume_if_its_termination_may_be_forgotten() {
    run_scenario(async |cell| {
        let (mut terminated, mut active) =
            (connect_with_table(&cell).await, Client::connect_through_proxy(&cell, 0).await);
        let mut operator = Client::connect(&cell, 1).await;
        active.query("SET application_name = 'active'").await;
        let text = "SELECT count(pg_terminate_backend(pid)) AS a FROM pg_stat_activity \
            WHERE pid <> pg_backend_pid() AND application_name <> 'active'";
        send_input(&terminated, ProxyInput::DropOutput);
        assert_eq!(operator.query(text).await, "<a>; (1); SELECT 1; idle");
        for _ in 0..3 {
            let mut clients = Vec::new();
            for _ in 0..100 {
                clients.push(Client::connect_through_proxy(&cell, 0).await);
            }
            assert_eq!(operator.query(text).await, "<a>; (100); SELECT 1; idle");
            active.query("SELECT 1").await;
        }
        let mut late = Client::connect_through_proxy(&cell, 0).await;
        cell.fail_over_to_new_process(false);
        let insert = "INSERT INTO items VALUES (DEFAULT)";
        switch_gateway(&terminated);
        assert_eq!(terminated.query(insert).await, "FATAL 08006");
        for client in [&mut active, &mut late] {
            switch_gateway(client);
            assert_eq!(client.query(insert).await, "INSERT 0 1; idle");
            assert_eq!(client.query("SHOW celldb.termination_count").await, "ERROR 42704; idle");
        }
    });
}

#[test]
fn a_holder_of_advisory_locks_ends() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("SELECT pg_advisory_lock(1)").await;
        switch_gateway(&client);
        assert_eq!(client.receive().await, "FATAL 08006");
    });
}

/// Resumes a session of `access` with `snapshot` and the Query `text`. Returns the first SQLSTATE.
async fn resume_with_snapshot(
    cell: &SimulatedCell,
    access: Access,
    snapshot: SessionSnapshot,
    text: &str,
) -> Option<String> {
    let state = create_session_state(&[]);
    let (login, original_key) = (Login { access, password_number: 0 }, Some(state.process_id as _));
    let identity = SessionState { login, original_key, ..state };
    let (gateway, request) = (&cell.gateways[0], Messages::new().query(text).0);
    let snapshot = SessionSnapshot {
        resumption_count: 1,
        retry: snapshot.retry.or(Some(ProxyRetry::default())),
        ..snapshot
    };
    let session = match ExportedSession::from_snapshot(identity, snapshot, b"aSELEC", request.len())
    {
        Ok(session) => session,
        Err(error) => return Some(error.state.to_string()),
    };
    let (id, mut deliveries) =
        gateway.add_session(|multiplexer| multiplexer.import_session(GROUP, DATABASE, session));
    gateway.update(|multiplexer| multiplexer.confirm_import(id, request.into()));
    let output = loop {
        let frame = match deliveries.recv().await.unwrap() {
            Delivery::Fatal(error) => break error,
            Delivery::Last(frame) | Delivery::Notification(frame) => frame,
            delivery => panic!("unexpected delivery {delivery:?}"),
        };
        assert_eq!(frame[0], CONTROL_TAG);
        match decode(&frame[FRAME_HEADER_BYTES..]).unwrap() {
            ToProxy::Challenge(challenge) => gateway.update(|multiplexer| {
                multiplexer.handle_proxy_message(id, FromProxy::Confirm(challenge));
            }),
            ToProxy::Reply(reply) => break reply.data,
            _ => {}
        }
    };
    gateway.update(|multiplexer| multiplexer.close_session(id));
    list_frames(&output).find_map(find_error_state).map(|state| state.escape_ascii().to_string())
}

#[test]
fn a_snapshot_gives_a_read_only_user_no_write_access() {
    run_scenario(async |cell| {
        connect_with_table(&cell).await;
        let modes = TransactionModes {
            isolation_level: IsolationLevel::Serializable,
            is_read_only: false,
            is_deferrable: false,
        };
        let snapshot = SessionSnapshot {
            settings: vec![("default_transaction_read_only".into(), "off".into())],
            transaction: TransactionState::Begun(modes),
            ..SessionSnapshot::default()
        };
        for (access, expected) in [(Access::ReadOnly, Some("25006")), (Access::ReadWrite, None)] {
            let text = "INSERT INTO items VALUES (1); COMMIT";
            let state = resume_with_snapshot(&cell, access, snapshot.clone(), text).await;
            assert_eq!(state.as_deref(), expected);
        }
    });
}

#[test]
fn an_invalid_snapshot_ends_only_its_session() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let default = SessionSnapshot::default;
        let with_setting = |name: &str, value: &str| SessionSnapshot {
            settings: vec![(name.into(), value.into())],
            ..default()
        };
        let with_statement = |text_length, parameter_oids| SessionSnapshot {
            statements: vec![StatementHeader {
                name_length: 1,
                text_length,
                parameter_oids,
                description_hash: 0,
            }],
            ..default()
        };
        let with_retry = |retry| SessionSnapshot { retry: Some(retry), ..default() };
        let database_settings = Some(vec![("is_superuser".into(), "on".into())]);
        for (snapshot, expected) in [
            (with_setting("is_superuser", "on"), Some("08007")),
            (with_setting("timezone", "Nowhere"), Some("08007")),
            (with_setting("app.large", &"x".repeat(1 << 20)), Some("08007")),
            (SessionSnapshot { database_settings, ..default() }, Some("08007")),
            (with_statement(6, vec![]), Some("08P01")),
            (with_statement(5, vec![]), Some("08007")),
            (with_statement(0, vec![7]), Some("08007")),
            (with_statement(0, vec![23; 70_000]), Some("08P01")),
            (SessionSnapshot { begin_time: Some(i64::MAX), ..default() }, Some("08P01")),
            (SessionSnapshot { sequence: u64::MAX, ..default() }, Some("08P01")),
            (with_retry(ProxyRetry { reply_count: u32::MAX, ..Default::default() }), Some("08P01")),
            (with_retry(ProxyRetry { message_offset: 1, ..Default::default() }), None),
            (with_retry(ProxyRetry { message_offset: u32::MAX, ..Default::default() }), None),
            (SessionSnapshot { phase: Phase::Query { statement_index: 9 }, ..default() }, None),
            (SessionSnapshot { phase: Phase::CopyExecute, ..default() }, Some("40001")),
            (SessionSnapshot { last_sequence_id: Some(9), ..default() }, Some("55000")),
        ] {
            let description = format!("{snapshot:.200?}");
            let state =
                resume_with_snapshot(&cell, Access::ReadWrite, snapshot, "SELECT lastval()").await;
            assert_eq!(state.as_deref(), expected, "{description}");
        }
        // A role is checked at each use, and an unknown one has no privileges.
        let snapshot = with_setting("session_authorization", "postgres");
        let state =
            resume_with_snapshot(&cell, Access::ReadWrite, snapshot, "CREATE SCHEMA other").await;
        assert_eq!(state.as_deref(), Some("42501"));
        assert_eq!(client.query("SELECT 1 AS a").await, "<a>; (1); SELECT 1; idle");
    });
}

/// Creates the role `name` with `options`, and returns its login.
async fn create_user(client: &mut Client, name: &str, options: &str) -> Access {
    client.query(&format!("CREATE USER {name} {options}")).await;
    let answer = client.query(&format!("SELECT oid FROM pg_roles WHERE rolname = '{name}'")).await;
    Access::Role(answer.split(['(', ')']).nth(1).unwrap().parse().unwrap())
}

#[test]
fn a_snapshot_gives_a_role_no_other_role() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let clerk = create_user(&mut client, "clerk", "").await;
        let auditor = create_user(&mut client, "auditor", "").await;
        client.query("GRANT SELECT ON items TO auditor").await;
        let text = "SELECT * FROM public.items";
        assert_eq!(resume_with_snapshot(&cell, auditor, Default::default(), text).await, None);
        let Access::Role(auditor_id) = auditor else { unreachable!() };
        for (setting, id_setting) in celldb_sql_catalog::ROLE_ID_SETTINGS {
            for (name, id) in [
                ("tenant", None),
                ("auditor", None),
                ("clerk", Some(10)),
                ("clerk", Some(auditor_id)),
            ] {
                let mut settings = vec![(setting.into(), name.into())];
                settings.extend(id.map(|id| (id_setting.into(), format!("{id} {name}"))));
                let snapshot = SessionSnapshot { settings: settings.clone(), ..Default::default() };
                let state = resume_with_snapshot(&cell, clerk, snapshot, text).await;
                assert_eq!(state.as_deref(), Some("42501"), "{settings:?}");
            }
        }
    });
}

#[test]
fn a_role_resumes_only_while_it_could_log_in() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        for (name, change, expected) in [
            ("unchanged", "ALTER ROLE unchanged CONNECTION LIMIT 0", None),
            ("locked", "ALTER ROLE locked NOLOGIN", Some("08007")),
            ("rotated", "ALTER ROLE rotated PASSWORD NULL", Some("08007")),
            ("expired", "ALTER ROLE expired VALID UNTIL '2001-01-01'", Some("08007")),
            ("dropped", "DROP ROLE dropped", Some("08007")),
        ] {
            let access = create_user(&mut client, name, "").await;
            assert!(!client.query(change).await.contains("ERROR"), "{change}");
            let snapshot =
                SessionSnapshot { database_settings: Some(Vec::new()), ..Default::default() };
            let state = resume_with_snapshot(&cell, access, snapshot, "SELECT 1").await;
            assert_eq!(state.as_deref(), expected, "{change}");
        }
    });
}

#[test]
fn a_role_resumes_as_a_replica_only_if_it_may_be_one() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let clerk = create_user(&mut client, "clerk", "").await;
        let loader = create_user(&mut client, "loader", "").await;
        let member = create_user(&mut client, "member", "IN ROLE tenant").await;
        client.query("ALTER ROLE loader SET session_replication_role = replica").await;
        for (access, expected) in [(clerk, Some("08007")), (loader, None), (member, None)] {
            let settings = vec![("session_replication_role".into(), "replica".into())];
            let snapshot = SessionSnapshot { settings, ..Default::default() };
            let state = resume_with_snapshot(&cell, access, snapshot, "SELECT 1").await;
            assert_eq!(state.as_deref(), expected, "{access:?}");
        }
    });
}
