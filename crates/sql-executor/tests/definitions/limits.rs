//! Statements at and beyond the limits on size and nesting.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_types::{SqlState, Value};

/// Half of what the engine gives a statement.
const STACK_BYTES: usize = 4 << 20;
const SCHEMA: &str = "CREATE TABLE t (n integer CHECK (n > 0)); INSERT INTO t VALUES (1)";

fn run_with_bounded_stack(test: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

/// Wraps `core` in `template`, in place of `@`, `depth` times.
fn nest(template: &str, core: &str, depth: usize) -> String {
    let (prefix, suffix) = template.split_once('@').unwrap();
    format!("{}{core}{}", prefix.repeat(depth), suffix.repeat(depth))
}

#[test]
fn deep_statements_succeed_or_are_too_complex() {
    const QUERY: &str = "SELECT n FROM t";
    run_with_bounded_stack(|| {
        let mut session = TestSession::new(SCHEMA);
        for (statement, template, core) in [
            ("SELECT @ FROM t", "@ * n", "n"),
            ("SELECT @ FROM t", "abs(@)", "n"),
            ("SELECT @ FROM t", "CASE WHEN n > 0 THEN @ END", "n"),
            ("SELECT @ FROM t", "(SELECT @)", "n"),
            ("SELECT @ FROM t", "(ARRAY(SELECT @))[1]", "n"),
            ("SELECT n FROM t WHERE @", "n > 0 AND (n / 1 < 0 OR @)", "true"),
            ("SELECT n FROM t WHERE @", "EXISTS (SELECT FROM t WHERE @)", "true"),
            ("UPDATE t SET n = @ RETURNING n", "coalesce(@, 2)", "n"),
            ("@", "SELECT n FROM (@) s", QUERY),
            ("@", "SELECT DISTINCT ON (n) n FROM (@) s", QUERY),
            ("@", "SELECT generate_series(n, n) AS n FROM (@) s", QUERY),
            ("@", "WITH c AS (@) SELECT max(n) AS n FROM c", QUERY),
            ("@", "@ UNION SELECT 1", QUERY),
            ("@", "@ INTERSECT ALL SELECT 1", QUERY),
        ] {
            for depth in [10, 30, 60, 95, 130, 195, 390, 5000] {
                match session.run_sql(&statement.replace('@', &nest(template, core, depth))) {
                    Ok(rows) => assert_eq!(rows, ["1"], "{template} at depth {depth}"),
                    Err(error) => {
                        assert_eq!(
                            error.state,
                            SqlState::STATEMENT_TOO_COMPLEX,
                            "{template}: {error}"
                        );
                        assert!(depth > 30, "{template} at depth {depth}: {error}");
                    }
                }
            }
        }
    });
}

#[test]
fn chains_of_common_tables_and_views_are_bounded() {
    run_with_bounded_stack(|| {
        let mut session = TestSession::new(SCHEMA);
        let create_chain = |length, template: &str| {
            let links = (1..=length).map(|index| {
                format!(", c{index} AS ({})", template.replace('@', &format!("c{}", index - 1)))
            });
            format!("WITH c0 AS (TABLE t){} TABLE c{length}", links.collect::<String>())
        };
        let (single, double) = ("SELECT max(n) AS n FROM @", "SELECT a.n FROM @ a, @ b");
        assert_eq!(session.run_sql(&create_chain(100, single)).unwrap(), ["1"]);
        assert_eq!(session.run_sql(&create_chain(60, double)).unwrap(), ["1"]);
        let error = session.run_sql(&create_chain(1000, single)).unwrap_err();
        assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX);
        session.run_sql("CREATE VIEW v0 AS TABLE t").unwrap();
        let mut create_view = |index| {
            session.run_sql(&format!(
                "CREATE VIEW v{index} AS SELECT a.n FROM v{0} a, v{0} b",
                index - 1
            ))
        };
        let error = (1..40).find_map(|index| create_view(index).err()).unwrap();
        assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX);
    });
}

#[test]
fn repeated_operands_are_bounded() {
    run_with_bounded_stack(|| {
        let mut session = TestSession::new(SCHEMA);
        for template in ["(@) BETWEEN true AND true", "(SELECT @ GROUP BY 1)"] {
            let sql = format!("SELECT {} FROM t", nest(template, "n > 0", 40));
            assert_eq!(
                session.run_sql(&sql).unwrap_err().state,
                SqlState::STATEMENT_TOO_COMPLEX,
                "{template}"
            );
        }
    });
}

#[test]
fn long_lists_work() {
    let mut session = TestSession::new(SCHEMA);
    let join = |template: &str, separator| {
        (1..=20_000)
            .map(|n| template.replace('@', &n.to_string()))
            .collect::<Vec<_>>()
            .join(separator)
    };
    session.run_sql(&format!("INSERT INTO t VALUES {}", join("(@)", ", "))).unwrap();
    for sql in [
        format!("SELECT count(DISTINCT n) FROM t WHERE n IN ({})", join("@", ", ")),
        format!("SELECT count(DISTINCT n) FROM t WHERE n = ANY (ARRAY[{}])", join("@", ", ")),
        format!("SELECT count(*) FROM (VALUES {}) v", join("(@, 1.5)", ", ")),
        format!("SELECT n FROM t WHERE n = 20000 AND ({})", join("n + 0 = @", " OR ")),
    ] {
        assert_eq!(session.run_sql(&sql).unwrap(), ["20000"]);
    }
}

#[test]
fn runs_a_query_with_many_parameters() {
    const PARAMETER_COUNT: usize = 32_767;
    let references: Vec<_> = (1..=PARAMETER_COUNT).map(|number| format!("${number}")).collect();
    let query = format!("SELECT n FROM t WHERE n IN ({})", references.join(", "));
    let answer = TestSession::new(SCHEMA)
        .run_prepared(&query, |_, _| Ok(vec![Value::Int(1); PARAMETER_COUNT]));
    assert_eq!(answer.unwrap().rows, [[Value::Int(1)]]);
}

#[test]
fn plans_a_chain_of_common_tables_that_each_use_a_column_twice() {
    let tables: String = (0..40)
        .map(|index| format!(", c{} AS (SELECT a + a AS a FROM c{index})", index + 1))
        .collect();
    let query =
        format!("WITH c0 AS (SELECT a::bigint FROM generate_series(1, 1) a){tables} TABLE c40");
    assert_eq!(TestSession::new("").run_sql(&query).unwrap(), [(1u64 << 40).to_string()]);
}

#[test]
fn refuses_rows_whose_text_doubles_at_each_level() {
    let mut session = TestSession::new(SCHEMA);
    for template in ["ROW(@)", "ROW(ARRAY[@])", "ROW(@)::text", "ARRAY[@]::text"] {
        let create_query =
            |depth| format!("SELECT length({}::text)", nest(template, "'a b'", depth));
        assert!(session.run_sql(&create_query(8)).is_ok(), "{template}");
        let error = session.run_sql(&create_query(29)).unwrap_err();
        assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED, "{template}: {error}");
    }
    let error = session.run_sql(&format!("SELECT {} IS NULL", nest("ROW(@)", "'a b'", 29)));
    assert_eq!(error.unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
}

#[test]
fn views_and_explained_plans_are_bounded() {
    run_with_bounded_stack(|| {
        let mut session = TestSession::new("CREATE VIEW v0 AS SELECT 1 AS n");
        let outputs: Vec<_> = (0..1601).map(|index| format!("1 AS c{index}")).collect();
        let error = session
            .run_sql(&format!("CREATE VIEW wide AS SELECT {}", outputs.join(", ")))
            .unwrap_err();
        assert_eq!(error.state, SqlState::TOO_MANY_COLUMNS);
        for level in 1..=10 {
            session
                .run_sql(&format!(
                    "CREATE VIEW v{level} AS TABLE v{0} UNION ALL TABLE v{0}",
                    level - 1
                ))
                .unwrap();
        }
        assert_eq!(session.query_rows("SELECT count(*) FROM v10"), ["1024"]);
        assert!(session.query_rows("EXPLAIN TABLE v10").len() < 10 * 1024);
    });
}
