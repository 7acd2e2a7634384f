//! Statements at and beyond the limits on size and nesting.

use celldb_sql_types::{SqlState, Value};

use crate::database::Database;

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
        let mut database = Database::new(SCHEMA);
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
                match database.run(&statement.replace('@', &nest(template, core, depth))) {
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
        let mut database = Database::new(SCHEMA);
        let create_chain = |length, template: &str| {
            let links = (1..=length).map(|index| {
                format!(", c{index} AS ({})", template.replace('@', &format!("c{}", index - 1)))
            });
            format!("WITH c0 AS (TABLE t){} TABLE c{length}", links.collect::<String>())
        };
        let (single, double) = ("SELECT max(n) AS n FROM @", "SELECT a.n FROM @ a, @ b");
        assert_eq!(database.run(&create_chain(100, single)).unwrap(), ["1"]);
        // Six levels join 64 tables, which is the limit.
        assert_eq!(database.run(&create_chain(6, double)).unwrap(), ["1"]);
        for sql in [create_chain(1000, single), create_chain(60, double)] {
            assert_eq!(database.run(&sql).unwrap_err().state, SqlState::STATEMENT_TOO_COMPLEX);
        }
        database.run("CREATE VIEW v0 AS TABLE t").unwrap();
        let mut create_view = |index| {
            database
                .run(&format!("CREATE VIEW v{index} AS SELECT a.n FROM v{0} a, v{0} b", index - 1))
        };
        let error = (1..40).find_map(|index| create_view(index).err()).unwrap();
        assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX);
    });
}

#[test]
fn repeated_operands_are_bounded() {
    run_with_bounded_stack(|| {
        let mut database = Database::new(SCHEMA);
        for template in [
            "(@) BETWEEN true AND true",
            "(SELECT lag(true, (@)::integer) OVER ())",
            "(SELECT @ ORDER BY 1)",
        ] {
            let sql = format!("SELECT {} FROM t", nest(template, "n > 0", 40));
            assert_eq!(
                database.run(&sql).unwrap_err().state,
                SqlState::STATEMENT_TOO_COMPLEX,
                "{template}"
            );
        }
    });
}

#[test]
fn long_lists_work() {
    let mut database = Database::new(SCHEMA);
    let join = |template: &str, separator| {
        (1..=20_000)
            .map(|n| template.replace('@', &n.to_string()))
            .collect::<Vec<_>>()
            .join(separator)
    };
    database.run(&format!("INSERT INTO t VALUES {}", join("(@)", ", "))).unwrap();
    for sql in [
        format!("SELECT count(DISTINCT n) FROM t WHERE n IN ({})", join("@", ", ")),
        format!("SELECT count(DISTINCT n) FROM t WHERE n = ANY (ARRAY[{}])", join("@", ", ")),
        format!("SELECT count(*) FROM (VALUES {}) v", join("(@, 1.5)", ", ")),
        format!("SELECT n FROM t WHERE n = 20000 AND ({})", join("n + 0 = @", " OR ")),
    ] {
        assert_eq!(database.run(&sql).unwrap(), ["20000"]);
    }
}

#[test]
fn writes_outside_sqlite_can_be_canceled() {
    let mut database = Database::new(SCHEMA);
    database.host.is_canceled = true;
    let error = database.run("INSERT INTO t SELECT generate_series(1, 1000)").unwrap_err();
    assert_eq!(error.state, SqlState::QUERY_CANCELED);
}

#[test]
fn query_with_too_many_parameters_is_too_complex() {
    const PARAMETER_COUNT: usize = 32_767;
    let database = Database::new(SCHEMA);
    let references: Vec<_> = (1..=PARAMETER_COUNT).map(|number| format!("${number}")).collect();
    let plan = database
        .compile(&format!("SELECT n FROM t WHERE n IN ({})", references.join(", ")))
        .unwrap();
    let error = database.execute(&plan, &vec![Value::Int(1); PARAMETER_COUNT]).unwrap_err();
    assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX);
}

#[test]
fn plans_a_chain_of_common_tables_that_each_use_a_column_twice() {
    let tables: String = (0..40)
        .map(|index| format!(", c{} AS (SELECT a + a AS a FROM c{index})", index + 1))
        .collect();
    let query =
        format!("WITH c0 AS (SELECT a::bigint FROM generate_series(1, 1) a){tables} TABLE c40");
    assert_eq!(Database::new("").run(&query).unwrap(), [(1u64 << 40).to_string()]);
}

#[test]
fn refuses_rows_whose_text_doubles_at_each_level() {
    let mut database = Database::new(SCHEMA);
    for template in ["ROW(@)", "ROW(ARRAY[@])", "ROW(@)::text", "ARRAY[@]::text"] {
        let create_query =
            |depth| format!("SELECT length({}::text)", nest(template, "'a b'", depth));
        assert!(database.run(&create_query(8)).is_ok(), "{template}");
        let error = database.run(&create_query(29)).unwrap_err();
        assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED, "{template}: {error}");
    }
    let error = database.run(&format!("SELECT {} IS NULL", nest("ROW(@)", "'a b'", 29)));
    assert_eq!(error.unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
}

#[test]
fn views_and_explained_plans_are_bounded() {
    run_with_bounded_stack(|| {
        let mut database = Database::new("CREATE VIEW v0 AS SELECT 1 AS n");
        let outputs: Vec<_> = (0..1601).map(|index| format!("1 AS c{index}")).collect();
        let error = database
            .run(&format!("CREATE VIEW wide AS SELECT {}", outputs.join(", ")))
            .unwrap_err();
        assert_eq!(error.state, SqlState::TOO_MANY_COLUMNS);
        for level in 1..=10 {
            database
                .run(&format!("CREATE VIEW v{level} AS TABLE v{0} UNION ALL TABLE v{0}", level - 1))
                .unwrap();
        }
        let explain = |sql| {
            database.compile(sql).unwrap().explain(&database.connection, &database.host).map(drop)
        };
        explain("TABLE v6").unwrap();
        assert_eq!(explain("TABLE v10").unwrap_err().state, SqlState::STATEMENT_TOO_COMPLEX);
    });
}
