//! The ways in which a session can keep memory. In their texts, `{n}` is the size of the run, and `{i}`
//! the index of a repetition.

use crate::client::Messages;

#[derive(Default)]
pub struct Shape {
    pub name: &'static str,
    /// The smaller of the two sizes. Without a charge, the difference must exceed the tolerance.
    pub size: usize,
    /// These precede the first measurement.
    pub setup: Vec<String>,
    pub first_queries: Vec<String>,
    /// It is called once for each index below the size.
    pub create_request: Option<Box<dyn Fn(usize) -> Messages>>,
    /// Whether another session sends those requests, which stays open.
    pub is_other_session: bool,
    /// Whether it defines objects, whose charge outlasts the session.
    pub is_persistent: bool,
}

impl Shape {
    fn new(name: &'static str, size: usize) -> Self {
        Self { name, size, ..Self::default() }
    }

    fn with_setup(mut self, text: &str) -> Self {
        self.setup.push(text.to_owned());
        self
    }

    fn with_query(mut self, text: &str) -> Self {
        self.first_queries.push(text.to_owned());
        self
    }

    fn with_block(self) -> Self {
        self.with_query("BEGIN")
    }

    fn with_requests(self, create_request: impl Fn(usize) -> Messages + 'static) -> Self {
        Self { create_request: Some(Box::new(create_request)), ..self }
    }

    fn with_repeated_query(self, text: &str) -> Self {
        let text = text.to_owned();
        self.with_requests(move |index| {
            Messages::new().query(&text.replace("{i}", &index.to_string()))
        })
    }

    /// Runs the PL/pgSQL `body` for each `i` up to the size, in one statement.
    fn with_loop(self, body: &str) -> Self {
        self.with_query(&format!("DO $$ BEGIN FOR i IN 1..{{n}} LOOP {body}; END LOOP; END $$"))
    }

    fn with_definitions(self, text: &str) -> Self {
        Self { is_persistent: true, ..self.with_repeated_query(text) }
    }

    fn in_other_session(self) -> Self {
        Self { is_other_session: true, ..self }
    }
}

const ITEMS: &str = "CREATE TABLE items (id int PRIMARY KEY, kind int, body text)";
const FILLED_ITEMS: &str = "CREATE TABLE items (id int PRIMARY KEY, kind int, body text);
    INSERT INTO items SELECT id, 0, '' FROM generate_series(0, {n}) id";
pub const EVENTS: &str =
    "CREATE TABLE events (day int PRIMARY KEY, amount int) PARTITION BY RANGE (day);
    DO $$ BEGIN FOR day IN 0..199 LOOP
        EXECUTE format('CREATE TABLE events_%s PARTITION OF events FOR VALUES FROM (%s) TO (%s)',
            day, day, day + 1);
    END LOOP; END $$";
const TRIGGER_FUNCTION: &str =
    "CREATE FUNCTION ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'";
const ROLLBACK: &str = "RAISE EXCEPTION 'rejected'; EXCEPTION WHEN raise_exception THEN NULL; END";

pub fn list_shapes() -> Vec<Shape> {
    [list_write_shapes(), list_read_shapes(), list_session_shapes(), list_plan_shapes()]
        .into_iter()
        .flatten()
        .collect()
}

fn list_write_shapes() -> Vec<Shape> {
    let write = |name, size| Shape::new(name, size).with_setup(ITEMS).with_block();
    let update = |name, size| Shape::new(name, size).with_setup(FILLED_ITEMS).with_block();
    let load = "SAVEPOINT batch; INSERT INTO lists SELECT ARRAY(SELECT generate_series(1, 250)) FROM generate_series(1, 100)";
    vec![
        write("inserts", 1000).with_loop("INSERT INTO items VALUES (i, 0, '')"),
        write("savepoints around a load", 6).with_setup("CREATE TABLE lists (tags int[])").with_repeated_query(load),
        write("empty savepoints", 1500).with_repeated_query("SAVEPOINT a"),
        write("rejected rows", 50).with_loop(&format!("BEGIN INSERT INTO items VALUES (i, 0, repeat('x', 50000)); {ROLLBACK}")),
        write("rejected keys", 1000).with_setup("CREATE UNIQUE INDEX ON items (body)")
            .with_loop(&format!("BEGIN INSERT INTO items VALUES (i, 0, repeat('x', 1000)); {ROLLBACK}")),
        write("rolled back load", 20_000).with_setup("CREATE TABLE numbers (id int)")
            .with_query("INSERT INTO numbers VALUES (0); SAVEPOINT a; INSERT INTO numbers SELECT generate_series(1, {n}); ROLLBACK TO a"),
        write("own rows in many indexes", 300)
            .with_setup("DO $$ BEGIN FOR i IN 1..12 LOOP EXECUTE format('CREATE UNIQUE INDEX ON items ((body || %s))', i); END LOOP; END $$")
            .with_loop("INSERT INTO items VALUES (i, 0, repeat('x', 500) || i)"),
        write("inverted index of own rows", 30).with_setup("CREATE TABLE lists (tags int[]); CREATE INDEX ON lists USING gin (tags)")
            .with_loop("INSERT INTO lists SELECT ARRAY(SELECT generate_series(i, i + 250)); PERFORM FROM lists WHERE tags @> ARRAY[-i]"),
        write("deferred triggers", 50).with_setup(TRIGGER_FUNCTION)
            .with_setup("CREATE CONSTRAINT TRIGGER late AFTER INSERT ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION ignore()")
            .with_loop("INSERT INTO items VALUES (i, 0, repeat('x', 50000))"),
        write("transition tables", 50).with_setup(TRIGGER_FUNCTION)
            .with_setup("CREATE TRIGGER all_rows AFTER INSERT ON items REFERENCING NEW TABLE AS added EXECUTE FUNCTION ignore()")
            .with_query("INSERT INTO items SELECT id, 0, repeat('x', 50000) FROM generate_series(1, {n}) id"),
        write("published rows", 50).with_setup("CREATE PUBLICATION feed FOR ALL TABLES; ALTER TABLE audit_counter REPLICA IDENTITY FULL")
            .with_setup("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')")
            .with_loop("INSERT INTO items VALUES (i, 0, repeat('x', 50000))"),
        update("updates", 1000).with_query("UPDATE items SET kind = 1"),
        update("key updates", 4000).with_query("UPDATE items SET id = -1 - id"),
        update("row locks", 4000).with_query("SELECT count(*) FROM (SELECT FROM items FOR UPDATE) locked"),
        update("increments", 100).with_setup("ALTER TABLE items ADD amount numeric DEFAULT 0")
            .with_repeated_query(&format!("UPDATE items SET amount = amount + 1{} WHERE id = {{i}}", "1".repeat(20_000))),
        Shape::new("tables in a transaction", 100).with_block().with_repeated_query("CREATE TABLE t{i} (id int PRIMARY KEY, body text)"),
        Shape::new("savepoints around definitions", 60).with_block().with_repeated_query("SAVEPOINT a; CREATE TABLE t{i} (id int PRIMARY KEY)"),
        write("savepoints around large definitions", 20)
            .with_repeated_query(&format!("SAVEPOINT a; COMMENT ON TABLE items IS '{{i}}{}'", "x".repeat(50_000))),
        write("savepoints around truncations", 250).with_repeated_query("SAVEPOINT a; TRUNCATE items"),
        Shape::new("temporary tables", 100).with_repeated_query("CREATE TEMPORARY TABLE t{i} (id int PRIMARY KEY, body text)"),
        Shape::new("temporary rows", 50).with_query("CREATE TEMPORARY TABLE notes (body text)").with_loop("INSERT INTO notes VALUES (repeat('x', 50000))"),
    ]
}

fn list_read_shapes() -> Vec<Shape> {
    let read = |name, size| Shape::new(name, size).with_setup(FILLED_ITEMS).with_block();
    let large_text = "x".repeat(50_000);
    let bind_portal = move |index: usize| {
        let request = Messages::new().parse("", "SELECT length($1)");
        request.bind(&index.to_string(), "", 0, &[large_text.as_bytes()]).sync()
    };
    vec![
        read("point reads", 3000).with_loop("PERFORM FROM items WHERE id = i"),
        read("reads with large filters", 50).with_loop("PERFORM FROM items WHERE kind = 0 AND body <> repeat('x', 50000) || i"),
        read("reads with array filters", 10).with_loop("PERFORM FROM items WHERE kind <> ALL (ARRAY(SELECT generate_series(i, i + 3000)))"),
        read("reads with large literals", 30).with_repeated_query("SELECT 1 AS a{i} FROM items WHERE body <> repeat('x', 50000) || {i}"),
        read("claims", 2000).with_loop("PERFORM FROM items WHERE id = 0 FOR UPDATE SKIP LOCKED"),
        read("commits beside an idle reader", 100).with_query("SELECT count(*) FROM items").in_other_session()
            .with_repeated_query("UPDATE items SET body = repeat('x', 20000) WHERE id = {i} AND body <> repeat('y', 20000)"),
        read("key updates beside an idle reader", 10).with_query("SELECT count(*) FROM items").in_other_session()
            .with_setup("INSERT INTO items SELECT generate_series(100, 1100)").with_repeated_query("UPDATE items SET id = id + 2000 WHERE id >= 100"),
        read("cursors", 60).with_repeated_query("DECLARE c{i} CURSOR FOR SELECT * FROM items a JOIN items b USING (id); FETCH c{i}"),
        read("cursors in sorts", 20).with_repeated_query(
            "DECLARE c{i} CURSOR FOR SELECT 1 FROM generate_series(1, 3000) n ORDER BY md5(n::text); FETCH c{i}"),
        read("cursors in small sorts", 60).with_repeated_query(
            "DECLARE c{i} CURSOR FOR SELECT 1 FROM generate_series(1, 300) n ORDER BY md5(n::text); FETCH c{i}"),
        read("cursors with large values", 10).with_repeated_query(
            "DECLARE c{i} CURSOR FOR SELECT length(repeat('x', 500000 + n)) FROM generate_series(1, 3) n; FETCH c{i}"),
        Shape::new("held cursors", 50).with_repeated_query("DECLARE c{i} CURSOR WITH HOLD FOR SELECT generate_series(1, 3000)"),
        read("portals", 50).with_requests(bind_portal),
    ]
}

fn list_session_shapes() -> Vec<Shape> {
    vec![
        Shape::new("notifications", 200).with_block().with_loop("PERFORM pg_notify('events', repeat('x', 7000) || i)"),
        Shape::new("NOTIFY statements", 200).with_block().with_repeated_query(&format!("NOTIFY events, '{}'", "x".repeat(7000))),
        Shape::new("channels", 240).with_repeated_query("LISTEN channel_{i}"),
        Shape::new("advisory locks", 5000).with_loop("PERFORM pg_advisory_lock(i)"),
        Shape::new("advisory locks of a transaction", 5000).with_block().with_loop("PERFORM pg_advisory_xact_lock(i)"),
        Shape::new("released advisory locks", 10_000).with_loop("PERFORM pg_advisory_lock(i)")
            .with_query("SELECT pg_advisory_lock_shared(0); SELECT count(pg_advisory_unlock(n)) FROM generate_series(1, {n}) n"),
        Shape::new("settings", 4).with_loop("PERFORM set_config('app.name' || i, repeat('x', 3000), false)"),
        Shape::new("settings under savepoints", 100).with_block().with_repeated_query("SAVEPOINT a; SELECT length(set_config('app.name', repeat('x', 20000), true))"),
        Shape::new("sequences", 100).with_setup("DO $$ BEGIN FOR i IN 1..{n} LOOP EXECUTE 'CREATE SEQUENCE s' || i; END LOOP; END $$")
            .with_block().with_loop("PERFORM nextval('s' || i)"),
        Shape::new("regular expressions", 30).with_loop("PERFORM 'a' ~ ('(a|b){200}\\w{20}' || i)"),
        Shape::new("statistics", 200).with_setup("CREATE EXTENSION pg_stat_statements")
            .with_repeated_query(&format!("SHOW /* {{i}} {} */ TimeZone", "x".repeat(3000))),
    ]
}

fn list_plan_shapes() -> Vec<Shape> {
    let partitioned = |name, size| Shape::new(name, size).with_setup(EVENTS);
    let columns = Vec::from_iter((0..1500).map(|number| format!("a{number} int")));
    vec![
        Shape::new("prepared statements", 100).with_setup(ITEMS)
            .with_repeated_query("PREPARE p{i} AS SELECT body AS a{i} FROM items WHERE id = $1; EXECUTE p{i}(1)"),
        Shape::new("prepared utility statements", 20)
            .with_requests(move |index| Messages::new().parse(&index.to_string(), &format!("CREATE TABLE t ({})", columns.join(","))).sync()),
        Shape::new("folded constants", 5).with_repeated_query("SELECT n::text = repeat('x', 500000) AS a{i} FROM generate_series(1, 2) n ORDER BY 1"),
        Shape::new("functions", 20)
            .with_definitions(&format!("CREATE FUNCTION f{{i}}() RETURNS void LANGUAGE plpgsql AS $$ DECLARE a int; BEGIN IF false THEN {} END IF; END $$; SELECT f{{i}}()", "a := a + 1;".repeat(200))),
        partitioned("queries of partitions", 8).with_repeated_query("SELECT sum(amount) AS a{i} FROM events WHERE day = 1"),
        partitioned("writes to partitions", 8).with_repeated_query("UPDATE events AS e{i} SET amount = 1 WHERE day = 1"),
        partitioned("dynamic queries of partitions", 8).with_loop("EXECUTE format('SELECT sum(amount) AS a%s FROM events', i)"),
        partitioned("cursors on partitions", 8).with_block().with_repeated_query("DECLARE c{i} CURSOR FOR SELECT amount AS a{i} FROM events"),
        partitioned("reads of partitions", 8).with_block().with_repeated_query("SELECT count(*) AS a{i} FROM events WHERE amount = {i}"),
        Shape::new("views", 20).with_definitions(&format!("CREATE VIEW v{{i}} AS SELECT ARRAY[{}1] FROM audit_counter", "value+1,".repeat(500))),
        Shape::new("checks", 20).with_definitions(&format!("CREATE TABLE t{{i}} (a int CHECK (a = ANY (ARRAY[{}1]))); INSERT INTO t{{i}} VALUES (1)", "a+1,".repeat(500))),
        Shape::new("trigger conditions", 20).with_setup(ITEMS).with_setup(TRIGGER_FUNCTION)
            .with_definitions(&format!("CREATE TRIGGER t{{i}} AFTER INSERT ON items FOR EACH ROW WHEN (1 = ANY (ARRAY[{}1])) EXECUTE FUNCTION ignore()", "1+1,".repeat(500))),
        Shape::new("references to partitions", 2).with_setup(EVENTS).with_setup(&EVENTS.replace("events", "refunds").replace("amount int", "amount int REFERENCES events").replace("199", "49"))
            .with_setup("INSERT INTO events VALUES (1, 1)").with_repeated_query("INSERT INTO refunds AS r{i} VALUES ({i}, 1)"),
        Shape::new("plans of changing schemas", 20).with_setup(EVENTS)
            .with_repeated_query("CREATE TABLE t{i} (id int); PREPARE p{i} AS TABLE t{i}"),
    ]
}
