//! The printed definition of a view has the meaning of the view.

use celldb_sql_executor::testing::TestSession;

#[test]
fn prints_no_schema_before_the_alias_of_a_renamed_table() {
    let mut session = TestSession::new(
        "CREATE TABLE orders (id int);
         CREATE VIEW order_ids AS SELECT public.orders.id FROM public.orders;
         ALTER TABLE orders RENAME TO purchases",
    );
    let definition = session.run_sql("SELECT pg_get_viewdef('order_ids')").unwrap().concat();
    session.run_sql(&definition).unwrap();
}

const NAMESAKE_SCHEMA: &str = "
    CREATE SCHEMA archive;
    CREATE TABLE public.invoice (id int, note text);
    CREATE TABLE archive.invoice (id int, note text);
    CREATE VIEW alias_column AS SELECT 1 AS relation_1;
    INSERT INTO public.invoice VALUES (1, 'a'), (2, 'b'), (3, 'c');
    INSERT INTO archive.invoice VALUES (1, 'a'), (4, 'd')";

#[test]
fn prints_an_equivalent_view_over_two_relations_of_one_name() {
    let conditions = [
        "NOT EXISTS (SELECT FROM archive.invoice WHERE archive.invoice.id = public.invoice.id)",
        "EXISTS (SELECT FROM archive.invoice WHERE id = public.invoice.id) OR invoice.id = 3",
        "EXISTS (SELECT FROM archive.invoice AS invoice WHERE invoice.id = public.invoice.id)",
        "EXISTS (SELECT FROM archive.invoice relation_1, (SELECT 2 AS id) invoice
            WHERE relation_1.id + invoice.id = public.invoice.id)",
        "(2, 'b') IN (SELECT public.invoice.* FROM archive.invoice)",
        "EXISTS (SELECT FROM archive.invoice WHERE (public.invoice.*).id = (invoice.*).id)",
        "EXISTS (SELECT FROM archive.invoice WHERE to_json(public.invoice.*) ->> 'id' = id::text)",
        "EXISTS (SELECT FROM archive.invoice WHERE id = public.invoice.id AND EXISTS
            (SELECT * FROM public.invoice WHERE invoice.id = archive.invoice.id + 1))",
        "id IN (SELECT archive.invoice.id FROM archive.invoice)",
    ];
    for condition in conditions {
        check_printed_view(&format!(
            "SELECT public.invoice.*, id AS key FROM public.invoice WHERE {condition}"
        ));
    }
}

/// Checks that a view of `query` equals its printed definition after each of several schema changes.
/// Returns those definitions.
fn check_printed_view(query: &str) -> Vec<String> {
    let changes = [
        "SELECT 1",
        "ALTER TABLE public.invoice RENAME note TO remark",
        "ALTER TABLE archive.invoice RENAME id TO number",
        "ALTER TABLE public.invoice RENAME TO bill",
        "ALTER TABLE archive.invoice RENAME TO bill",
        "ALTER TABLE public.invoice ADD amount int",
    ];
    let check_change = |change| {
        let mut session = TestSession::new(&format!(
            "{NAMESAKE_SCHEMA}; CREATE VIEW selected AS {query}; {change}"
        ));
        let definition = session.run_sql("SELECT pg_get_viewdef('selected')").unwrap().concat();
        session.run_sql(&format!("CREATE VIEW copied AS {definition}")).expect(&definition);
        let expected = session.run_sql("SELECT * FROM selected ORDER BY 1").unwrap();
        let actual = session.run_sql("SELECT * FROM copied ORDER BY 1").unwrap();
        assert_eq!(actual, expected, "{change}: {definition}");
        let failures = session.run_sql("SELECT unnest(celldb_check_definitions())").unwrap();
        assert!(failures.is_empty(), "{change}: {failures:?}");
        definition
    };
    changes.map(check_change).to_vec()
}

const SHADOWING_CONDITION: &str =
    "NOT EXISTS (SELECT FROM archive.invoice WHERE id = public.invoice.id)";

#[test]
fn prints_the_fresh_alias_in_a_locking_clause() {
    for strength in ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"] {
        let definitions = check_printed_view(&format!(
            "SELECT invoice.id FROM public.invoice, archive.invoice other WHERE NOT EXISTS
                 (SELECT FROM archive.invoice WHERE id = public.invoice.id FOR SHARE OF invoice)
             FOR {strength} OF other, invoice NOWAIT"
        ));
        for definition in definitions {
            assert!(definition.contains("FOR SHARE OF invoice)"), "{definition}");
        }
    }
}

#[test]
fn prints_the_fresh_alias_in_a_whole_row_reference() {
    let outputs = [
        "to_jsonb(invoice)",
        "(invoice).note",
        "invoice IS NULL",
        "invoice = invoice",
        "count(invoice)",
        "invoice::text AS whole_row",
        "invoice::text",
        "(SELECT invoice::text FROM alias_column)",
    ];
    for output in outputs {
        check_printed_view(&format!(
            "SELECT {output} FROM public.invoice WHERE {SHADOWING_CONDITION}"
        ));
    }
}

#[test]
fn prints_a_whole_row_output_that_another_clause_repeats() {
    let outputs = [
        "invoice::text",
        "(invoice.*)::text",
        "CAST(invoice AS text)",
        "CASE WHEN invoice IS NULL THEN 'none' ELSE invoice::text END",
    ];
    for output in outputs {
        let source = format!("FROM public.invoice WHERE {SHADOWING_CONDITION}");
        check_printed_view(&format!("SELECT DISTINCT {output} {source} ORDER BY {output}"));
        check_printed_view(&format!("SELECT DISTINCT ON ({output}) {output} {source} ORDER BY 1"));
        check_printed_view(&format!("SELECT {output} {source} GROUP BY {output} ORDER BY invoice"));
    }
}

#[test]
fn prints_a_whole_row_output_that_is_also_a_group_key() {
    check_printed_view(&format!(
        "SELECT invoice::text FROM public.invoice WHERE {SHADOWING_CONDITION} GROUP BY invoice::text"
    ));
}

#[test]
fn keeps_the_output_name_of_a_whole_row_with_a_fresh_alias() {
    for output in ["invoice::text", "(invoice.*)::text", "(SELECT invoice::text)", "invoice"] {
        check_printed_view(&format!(
            "SELECT source.invoice::text FROM (SELECT {output} FROM public.invoice
             WHERE {SHADOWING_CONDITION} ORDER BY invoice DESC LIMIT 1) source"
        ));
    }
}

#[test]
fn reports_a_view_whose_system_relation_reference_cannot_be_printed() {
    let mut session = TestSession::new(
        "CREATE TABLE invoice (id int);
         CREATE VIEW selected AS SELECT relname::text FROM pg_catalog.pg_class WHERE EXISTS
             (SELECT FROM invoice, invoice pg_class WHERE pg_catalog.pg_class.relname = 'invoice')",
    );
    let query = "SELECT unnest(celldb_check_definitions())";
    assert!(session.run_sql(query).unwrap().is_empty());
    session.run_sql("ALTER TABLE invoice RENAME TO bill").unwrap();
    let message = session.run_sql(query).unwrap().concat();
    assert!(message.contains("selected") && message.contains("another FROM item"), "{message}");
}

#[test]
fn keeps_row_values_when_their_type_changes() {
    let values = [
        "'(1,2,3)'::triples",
        "ROW(get_one(), 2, 3)::triples",
        "CAST((1, 2, 3) AS triples)",
        "pass_row((1, 2, 3))",
        "pass_row('(1,2,3)')",
    ];
    for value in values {
        let mut session = TestSession::new(&format!(
            "CREATE TABLE triples (a int, b int, c int);
             CREATE FUNCTION get_one() RETURNS int RETURN 1;
             CREATE FUNCTION pass_row(triples) RETURNS triples LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
             CREATE VIEW selected AS SELECT ({value}).b, ({value})::text AS whole"
        ));
        for (action, expected) in [
            ("ADD d text", "2,(1,2,3,)"),
            ("DROP a", "2,(2,3,)"),
            ("DROP c", "2,(2,)"),
            ("DROP d", "2,(2)"),
        ] {
            session.query_rows(&format!("ALTER TABLE triples {action}"));
            assert_eq!(session.query_rows("TABLE selected"), [expected], "{value}");
            let definition = session.query_rows("SELECT pg_get_viewdef('selected')").concat();
            assert_eq!(session.query_rows(&definition), [expected], "{definition}");
        }
        let error = session.run_sql("ALTER TABLE triples DROP b").unwrap_err();
        assert_eq!(error.state.as_str(), "2BP01");
    }
}

#[test]
fn prints_an_expanded_constructor_with_added_fields() {
    let mut session = TestSession::new(
        "CREATE TABLE pairs (a int, b int);
         INSERT INTO pairs VALUES (1, 2);
         CREATE VIEW copied AS SELECT ROW(p.*)::pairs::text AS whole FROM pairs p;
         ALTER TABLE pairs ADD c text",
    );
    let definition = session.query_rows("SELECT pg_get_viewdef('copied')").concat();
    for query in ["TABLE copied", &definition] {
        assert_eq!(session.query_rows(query), ["(1,2,)"], "{query}");
    }
}

#[test]
fn selects_a_field_in_functional_notation() {
    let mut session = TestSession::new(
        "CREATE TABLE items (name text, price int);
         INSERT INTO items VALUES ('a', 2);
         CREATE VIEW priced AS SELECT name(items) AS label, price(items) AS amount FROM items;
         ALTER TABLE items RENAME name TO title",
    );
    let definition = session.query_rows("SELECT pg_get_viewdef('priced')").concat();
    for query in ["TABLE priced", &definition, "SELECT title(i), price(i) FROM items i"] {
        assert_eq!(session.query_rows(query), ["a,2"], "{query}");
    }
    let error = session.run_sql("SELECT weight(items) FROM items").unwrap_err();
    assert_eq!(error.state.as_str(), "42883");
}

/// Commit 84ff84c6 returned each row in one column.
#[test]
fn prints_an_equivalent_view_over_an_unexpanded_array_of_rows() {
    for source in [
        "unnest(ARRAY[p]) item",
        "LATERAL pg_catalog.unnest(ARRAY[p]) AS items (item)",
        "unnest(ARRAY[p]) WITH ORDINALITY",
        "unnest(ARRAY[p, p]) WITH ORDINALITY AS items (item, rank)",
        "list_elements(ARRAY[p])",
    ] {
        let mut session = TestSession::new(&format!(
            "CREATE TABLE payment AS SELECT 1 AS id, 500 AS amount;
             CREATE FUNCTION list_elements(anyarray) RETURNS SETOF anyelement
                 LANGUAGE sql AS 'SELECT unnest($1)';
             CREATE VIEW documents AS
                 SELECT to_json(s) FROM (SELECT * FROM (SELECT p FROM payment p) t, {source}) s"
        ));
        let catalog = crate::load_catalog(&mut session);
        let mut view = catalog.get_views().next().unwrap().clone();
        let bindings = std::sync::Arc::make_mut(&mut view.query.bindings);
        bindings.ranges.pop_last();
        for call in bindings.calls.values_mut() {
            if let celldb_sql_catalog::BoundCall::User { argument_casts, .. } = call {
                argument_casts.truncate(1);
            }
        }
        let definition = celldb_sql_binder::deparse::format_view(&view, &catalog).unwrap();
        let document = &session.query_rows(&definition)[0];
        assert_eq!(document.matches(r#"{"id":1,"amount":500}"#).count(), 2, "{definition}");
    }
}

#[test]
fn prints_a_row_with_a_star_without_the_dropped_fields() {
    for dropped in ["first", "id", "note", "last", "id, DROP note", "first, DROP id, DROP note"] {
        let mut session = TestSession::new(&format!(
            "CREATE TABLE source AS SELECT 1 AS id, 'a' AS note;
             CREATE TABLE target (first int, id int, note text, last int);
             CREATE VIEW converted AS SELECT to_json(ROW(7, source.*, 8)::target) FROM source;
             ALTER TABLE target DROP {dropped}, ADD extra int"
        ));
        let definition = session.query_rows("SELECT pg_get_viewdef('converted')").concat();
        assert_eq!(
            session.query_rows(&definition),
            session.query_rows("TABLE converted"),
            "{dropped}"
        );
    }
}

/// PostgreSQL compares the operands of such a text as `text`, unless it names an operator or folds them.
#[test]
fn prints_joins_and_subqueries_of_citext_for_an_empty_search_path() {
    let mut session = TestSession::new(
        "CREATE EXTENSION citext;
         CREATE TABLE a (id int, email citext); INSERT INTO a VALUES (1, 'ann'), (2, 'bob');
         CREATE TABLE b (id bigint, email citext); INSERT INTO b VALUES (1, 'Ann'), (3, 'Eve');
         CREATE TABLE c (email citext); INSERT INTO c VALUES ('EVE')",
    );
    for query in [
        "SELECT * FROM a JOIN b USING (email, id)",
        "SELECT * FROM a NATURAL RIGHT JOIN b",
        "SELECT email, count(*) FROM a FULL JOIN b USING (email) GROUP BY email",
        "SELECT email, id FROM a FULL JOIN b USING (id, email) JOIN c USING (email) WHERE email > 'a'",
        "SELECT (email) FROM a FULL JOIN b USING (email)",
        "SELECT s.email FROM (SELECT email::text FROM a FULL JOIN b USING (email)) s",
        "SELECT s.email FROM (SELECT CAST(email AS text) COLLATE \"C\" FROM a FULL JOIN b USING (email)) s",
        "SELECT s.email FROM (SELECT CASE WHEN false THEN 'x' ELSE email END FROM a FULL JOIN b USING (email)) s",
        "SELECT id FROM a WHERE (id, email) IN (SELECT id, email FROM b)",
        "SELECT id FROM a WHERE (email, id) = (SELECT email, id FROM b WHERE b.id = a.id)",
        "SELECT id FROM a WHERE ('ANN', id) <> ALL (SELECT email, id FROM b)",
    ] {
        session.query_rows(&format!("CREATE VIEW selected AS {query}; SET search_path = ''"));
        let definition = session.query_rows("SELECT pg_get_viewdef('public.selected')").concat();
        let has_rules = definition.contains("OPERATOR(public.=)") || definition.contains("lower(");
        assert!(has_rules && !definition.contains("USING"), "{definition}");
        let [mut actual, mut expected] =
            [&*definition, "TABLE public.selected"].map(|text| session.query_rows(text));
        actual.sort();
        expected.sort();
        assert_eq!(actual, expected, "{definition}");
        session.query_rows("RESET search_path; DROP VIEW selected");
    }
}
