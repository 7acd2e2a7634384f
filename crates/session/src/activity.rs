//! What `pg_stat_activity` shows of a session.

use celldb_engine::read_clock;
use celldb_sql_binder::{ActivityState, SessionActivity, SessionUser};
use celldb_sql_catalog::INVALID_ROLE_ID;

/// PostgreSQL's default for `track_activity_query_size`, without the terminator.
const MAX_QUERY_BYTES: usize = 1023;

/// Bounds the copy of a statement that `current_query` returns.
const MAX_KEPT_QUERY_BYTES: usize = 64 << 10;

pub struct Activity(SessionActivity);

impl Activity {
    pub fn new(process_id: i32) -> Self {
        let start_time = read_clock();
        Self(SessionActivity {
            process_id,
            user: SessionUser::Id(INVALID_ROLE_ID),
            application_name: String::new(),
            start_time,
            transaction_start_time: None,
            query_start_time: None,
            state_change_time: start_time,
            state: ActivityState::Idle,
            slot_name: None,
            query: String::new(),
            awaited_lock: None,
        })
    }

    pub fn begin_statement(&mut self, text: &str, begins_transaction: bool) {
        let (activity, now) = (&mut self.0, read_clock());
        text[..text.floor_char_boundary(MAX_KEPT_QUERY_BYTES)].clone_into(&mut activity.query);
        (activity.state, activity.state_change_time) = (ActivityState::Active, now);
        activity.query_start_time = Some(now);
        if begins_transaction || activity.transaction_start_time.is_none() {
            activity.transaction_start_time = Some(now);
        }
    }

    pub fn get_query(&self) -> &str {
        &self.0.query
    }

    pub fn set_state(&mut self, state: ActivityState) {
        let activity = &mut self.0;
        if state != ActivityState::Active && activity.query.len() > MAX_QUERY_BYTES {
            activity.query = shorten_query(&activity.query);
        }
        if activity.state != state {
            (activity.state, activity.state_change_time) = (state, read_clock());
            activity.transaction_start_time.take_if(|_| state == ActivityState::Idle);
        }
    }

    pub fn describe(&self, user: SessionUser, application_name: String) -> SessionActivity {
        let query = shorten_query(&self.0.query);
        SessionActivity { user, application_name, query, ..self.0.clone() }
    }
}

fn shorten_query(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_QUERY_BYTES)].to_owned()
}
