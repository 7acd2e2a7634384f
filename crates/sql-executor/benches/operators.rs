//! Times each named statement of the `.sql` files, which `psql` can run too. An argument selects names.

use std::time::Instant;

use celldb_sql_executor::testing::TestSession;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPETITION_COUNT: usize = 5;

fn main() {
    let pattern =
        std::env::args().skip(1).find(|argument| argument != "--bench").unwrap_or_default();
    for script in [include_str!("operators.sql"), include_str!("writes.sql")] {
        if script.contains(&pattern) {
            time_script(script, &pattern);
        }
    }
}

fn time_script(script: &str, pattern: &str) {
    let mut sections = script.split("\\echo ");
    let mut session = TestSession::new(sections.next().unwrap());
    for (name, statement) in sections.filter_map(|section| section.split_once('\n')) {
        let time_statement = |_| {
            let start_time = Instant::now();
            let rows = session.query_rows(statement);
            (start_time.elapsed(), rows)
        };
        if name.contains(pattern) {
            let (duration, rows) = (0..REPETITION_COUNT).map(time_statement).min().unwrap();
            println!("{name:20} {:8.1} ms  {}", duration.as_secs_f64() * 1000.0, rows.join(" "));
        }
    }
}
