//! An error other than 08007 never reports a transaction that has committed.

use celldb_protocol::Lsn;

use crate::cell::{DATABASE, GROUP, run_scenario, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

#[test]
fn a_cancellation_during_a_takeover_does_not_hide_the_commit_of_a_long_query() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        // The parser checks for a cancellation only in a long text.
        let statements = (0..1000).map(|id| format!("INSERT INTO items VALUES ({id});"));
        cell.get_log().set_stalled(true);
        client.submit(Messages::new().query(&String::from_iter(statements)));
        sleep_millis(50).await;
        assert_eq!((cell.get_log().get_tail_length(), client.count_unread_replies()), (1, 0));
        client.cancel();
        cell.fail_over(true);
        assert_eq!(client.receive().await, "INSERT 0 1; ".repeat(1000) + "idle");
    });
}

#[test]
fn a_listener_that_exceeds_its_memory_learns_the_outcome_of_its_commit_first() {
    run_scenario(async |cell| {
        let mut sender = connect_with_table(&cell).await;
        let mut listeners = Vec::new();
        for _ in 0..40 {
            let mut listener = Client::connect(&cell, 1).await;
            listener.query("LISTEN jobs").await;
            listeners.push(listener);
        }
        sender.query("LISTEN jobs").await;
        let text = "BEGIN; INSERT INTO items VALUES (1);
            SELECT count(pg_notify('jobs', n || repeat('x', 7900))) FROM generate_series(1, 2000) n";
        sender.query(text).await;
        assert_eq!(sender.query("COMMIT").await, "COMMIT; idle");
        assert_eq!(sender.receive().await, "FATAL 53200");
    });
}

#[test]
fn a_suspended_session_with_locks_and_a_request_leaves_no_state_in_its_gateway() {
    run_scenario(async |cell| {
        let mut holder = Client::connect(&cell, 0).await;
        holder.query("SELECT pg_advisory_lock(1)").await;
        holder.submit(Messages::new().query("SELECT pg_sleep(1)"));
        cell.gateways[0].update(|multiplexer| {
            multiplexer.suspend_session(holder.id);
            assert!(multiplexer.export_session(holder.id).unwrap().0.is_in_doubt());
            multiplexer.handle_tick();
        });
    });
}

#[test]
fn a_request_that_follows_a_move_counts_as_sent_before_every_commit_of_the_target() {
    run_scenario(async |cell| {
        let client = connect_with_table(&cell).await;
        sleep_millis(500).await;
        client.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
        cell.gateways[0].update(|multiplexer| {
            // The source's log has passed the cutover, which was at LSN 0.
            let (mut session, _) = multiplexer.export_session(client.id).unwrap();
            assert!(session.get_sent_after() > Some(Lsn::ZERO));
            session.set_lsn_offset(0);
            let id = multiplexer.import_session(GROUP, DATABASE, session);
            assert_eq!(multiplexer.export_session(id).unwrap().0.get_sent_after(), Some(Lsn::ZERO));
        });
    });
}
