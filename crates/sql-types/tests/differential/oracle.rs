//! The PostgreSQL connection that supplies the expected answers.

use celldb_sql_types::{SqlResult, SqlState, TimeZone, Type, Value, format_text, quote_literal};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::runtime::Runtime;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::support::{ENUM_LABELS, TestContext, create_random};

/// The cells of all rows in the text format, or a SQLSTATE.
pub type Answer = Result<Vec<Option<String>>, String>;

pub struct Oracle {
    pub context: TestContext,
    pub random: StdRng,
    runtime: Runtime,
    client: Client,
    same_count: usize,
    refusal_count: usize,
    differences: Vec<String>,
}

impl Oracle {
    /// Runs `test` and fails if it found a difference. Does nothing without a server.
    pub fn run_test(test: impl FnOnce(&mut Self)) {
        let Ok(url) = std::env::var("POSTGRES_URL") else {
            return println!("skipped: POSTGRES_URL is not set");
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (client, connection) = runtime.block_on(tokio_postgres::connect(&url, NoTls)).unwrap();
        runtime.spawn(connection);
        let (context, random) = (TestContext::default(), create_random());
        let mut oracle = Self {
            context,
            random,
            runtime,
            client,
            same_count: 0,
            refusal_count: 0,
            differences: Vec::new(),
        };
        let labels = ENUM_LABELS.map(quote_literal).join(", ");
        oracle
            .query(&format!("SET TIME ZONE UTC; CREATE TYPE pg_temp.status AS ENUM ({labels})"))
            .unwrap();
        test(&mut oracle);
        let Self { same_count, refusal_count, differences, .. } = oracle;
        println!("same={same_count} refused={refusal_count} different={}", differences.len());
        assert!(differences.is_empty(), "{}", differences.join("\n"));
        assert!(refusal_count * 10 < same_count, "refusal_count={refusal_count} is too high");
    }

    pub fn query(&self, sql: &str) -> Answer {
        let messages = self.runtime.block_on(self.client.simple_query(sql));
        let messages = messages.map_err(|error| error.code().expect(sql).code().to_owned())?;
        let mut cells = Vec::new();
        for message in messages {
            if let SimpleQueryMessage::Row(row) = message {
                cells.extend((0..row.len()).map(|index| row.get(index).map(str::to_owned)));
            }
        }
        Ok(cells)
    }

    pub fn change_time_zone(&mut self) {
        let names = ["UTC", "America/New_York", "Asia/Kolkata", "Europe/London", "-3.5"];
        let name = names.choose(&mut self.random).unwrap();
        self.context.time_zone = TimeZone::parse_setting(name).unwrap();
        let sql = format!("SET TIME ZONE '{name}'; SHOW TimeZone");
        self.check(&sql, Ok(vec![self.context.time_zone.get_name().into()]));
    }

    /// Records whether PostgreSQL answers `sql` with `actual`. 0A000 is never a difference.
    pub fn check(&mut self, sql: &str, actual: SqlResult<Vec<Value>>) {
        let time_zone = &self.context.time_zone;
        let format_cell = |value: Value| (!value.is_null()).then(|| format_text(&value, time_zone));
        let actual: Answer = match actual {
            Ok(values) => Ok(values.into_iter().map(format_cell).collect()),
            Err(error) => Err(error.state.to_string()),
        };
        let expected = self.query(sql);
        if actual == expected {
            self.same_count += 1;
        } else if actual == Err(SqlState::FEATURE_NOT_SUPPORTED.to_string()) {
            self.refusal_count += 1;
        } else {
            let zone_name = time_zone.get_name();
            self.differences.push(format!(
                "{sql:.400} [{zone_name}]: expected {:.200}, actual {:.200}",
                format!("{expected:?}"),
                format!("{actual:?}")
            ));
        }
    }
}

pub fn format_type(data_type: Type) -> String {
    match data_type {
        Type::Enum(_) => "status".to_owned(),
        Type::Array(element) => format_type(element.get_type()) + "[]",
        _ => data_type.format_with_typmod(-1),
    }
}

/// Returns the SQL for `text`, or for null, as a constant of `data_type`.
pub fn format_constant(text: Option<&str>, data_type: Type) -> String {
    let literal = text.map_or_else(|| "NULL".to_owned(), quote_literal);
    if data_type == Type::Unknown {
        literal
    } else {
        format!("{literal}::{}", format_type(data_type))
    }
}
