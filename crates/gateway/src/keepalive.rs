//! Messages that show a waiting client that its gateway is alive.
//!
//! A client that gives up after a second of silence can then run statements of any duration. The
//! message repeats a `ParameterStatus`, which the protocol allows at any time, but Go's lib/pq does
//! not during a `COPY`. See `journal/client-timeouts.md`.

use std::time::Duration;

use celldb_postgres_wire::backend::{Severity, write_error, write_parameter_status};
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_sql_types::{SqlResult, sql_error};

const INTERVAL_SETTING: &str = "celldb.keepalive_ms";
/// With `on`, an idle connection gets the messages too. At an interval of 400 ms it then survives packet
/// loss even with `tcp_user_timeout=1000`, with which libpq leaves a dark gateway in 3 s instead of 8 s.
/// It is off because JDBC's `getNotifications` fails on such a message, and each costs a write. Turn it
/// on for libpq clients that cannot use the proxy. See `journal/url-timeouts.md`.
const IDLE_SETTING: &str = "celldb.keepalive_when_idle";
/// With `tcp_user_timeout=1000`, a client's kernel gives up after 2 s of silence if its one probe is lost.
const DEFAULT_INTERVAL_MS: u32 = 1200;
/// The equivalent of PostgreSQL's `wal_sender_timeout`, with the same default.
const CONSUMER_TIMEOUT_SETTING: &str = "celldb.consumer_timeout_ms";
const DEFAULT_CONSUMER_TIMEOUT_MS: u32 = 60_000;

#[derive(Clone, Copy, Debug)]
pub struct Keepalive {
    /// 0 means that no messages are sent.
    interval_tick_count: u32,
    silent_tick_count: u32,
    pub covers_idle_time: bool,
    /// The client has asked for the messages. Others get no notices, which libpq would print.
    is_requested: bool,
    /// From the CopyInResponse to the end of the request that finishes the `COPY`.
    pub is_copying: bool,
    /// 0 means no timeout.
    consumer_timeout_ms: u32,
}

impl Keepalive {
    pub fn from_settings(startup_settings: &[(String, String)]) -> SqlResult<Self> {
        let interval_ms =
            parse_setting(startup_settings, INTERVAL_SETTING, |text| text.parse().ok())?;
        let parse_switch = |text: &str| ["off", "on"].contains(&text).then_some(text == "on");
        let covers_idle_time =
            parse_setting(startup_settings, IDLE_SETTING, parse_switch)?.unwrap_or(false);
        let is_requested = interval_ms.is_some() || covers_idle_time;
        let interval_ms = interval_ms.unwrap_or(DEFAULT_INTERVAL_MS);
        let interval_tick_count = interval_ms.div_ceil(HEARTBEAT_INTERVAL.as_millis() as u32);
        let consumer_timeout_ms =
            parse_setting(startup_settings, CONSUMER_TIMEOUT_SETTING, |text| text.parse().ok())?;
        Ok(Self {
            consumer_timeout_ms: consumer_timeout_ms.unwrap_or(DEFAULT_CONSUMER_TIMEOUT_MS),
            interval_tick_count,
            silent_tick_count: 0,
            covers_idle_time,
            is_requested,
            is_copying: false,
        })
    }

    /// Returns for how long the consumer of a replication stream may be silent.
    pub fn get_consumer_timeout(&self) -> Option<Duration> {
        (self.consumer_timeout_ms > 0)
            .then(|| Duration::from_millis(self.consumer_timeout_ms.into()))
    }

    pub fn record_output(&mut self, data: &[u8]) {
        if !data.is_empty() {
            self.silent_tick_count = 0;
        }
    }

    /// Counts a tick of silence, and returns the message if one is due.
    pub fn handle_tick(&mut self) -> Option<Vec<u8>> {
        self.silent_tick_count =
            (self.silent_tick_count + 1).checked_rem(self.interval_tick_count)?;
        (self.silent_tick_count == 0 && (self.is_requested || !self.is_copying)).then(|| {
            let mut message = Vec::new();
            if self.is_copying {
                let notice = sql_error!(SUCCESSFUL_COMPLETION, "COPY is in progress");
                write_error(&mut message, Severity::Info, &notice);
            } else {
                write_parameter_status(&mut message, "server_encoding", "UTF8");
            }
            message
        })
    }
}

fn parse_setting<T>(
    settings: &[(String, String)],
    name: &str,
    parse: impl Fn(&str) -> Option<T>,
) -> SqlResult<Option<T>> {
    let Some((_, value)) = settings.iter().rfind(|(other, _)| other == name) else {
        return Ok(None);
    };
    parse(value).map(Some).ok_or_else(|| {
        sql_error!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"{name}\": \"{value}\"")
    })
}

#[cfg(test)]
mod tests {
    use celldb_sql_types::SqlState;

    use super::*;

    /// Returns the ticks with a message, among 12. There is other output before the fifth.
    fn list_message_ticks(value: &str) -> Result<Vec<u32>, SqlState> {
        let settings = [(INTERVAL_SETTING.to_owned(), value.to_owned())];
        let mut keepalive = Keepalive::from_settings(&settings).map_err(|error| error.state)?;
        let has_message = |tick: &u32| {
            keepalive.record_output(if *tick == 5 { b"row" } else { b"" });
            keepalive.handle_tick().is_some()
        };
        Ok((1..=12).filter(has_message).collect())
    }

    #[test]
    fn sends_a_message_after_each_interval_of_silence() {
        assert_eq!(list_message_ticks("250"), Ok(vec![3, 7, 10]));
        assert_eq!(list_message_ticks("0"), Ok(vec![]));
        assert_eq!(list_message_ticks("-1"), Err(SqlState::INVALID_PARAMETER_VALUE));
    }
}
