//! Random statements whose rows do not depend on the plan.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

/// Every table has the integer columns [`COLUMNS`], and `s`, `n` and `f`.
const TABLES: [&str; 4] = ["t1", "t2", "t3", "t4"];
const COLUMNS: [&str; 4] = ["id", "a", "b", "c"];
const COMPARISONS: [&str; 9] = ["=", "=", "=", "=", "<", "<=", ">", ">=", "<>"];
pub const PARAMETER_COUNT: usize = 3;

const SCHEMA: &str = "
    CREATE TABLE t1 (id int PRIMARY KEY, a int, b int, c int, s text, n numeric, f bool);
    CREATE INDEX ON t1 (a); CREATE INDEX ON t1 (b, c); CREATE INDEX ON t1 (c DESC, a);
    CREATE INDEX ON t1 (s); CREATE INDEX ON t1 (b) WHERE a = 2;
    CREATE TABLE t2 (id bigint NOT NULL UNIQUE, a smallint, b bigint, c int, s text, n numeric, f bool);
    CREATE INDEX ON t2 (a DESC, b DESC, c DESC); CREATE INDEX ON t2 (n); CREATE INDEX ON t2 ((b + 1));
    CREATE INDEX ON t2 (c) WHERE b > 2; CREATE INDEX ON t2 (f, b);
    CREATE TABLE t3 (id int, a int, b int, c int, s varchar(9), n numeric, f bool, PRIMARY KEY (a, id));
    CREATE UNIQUE INDEX ON t3 (b, id); CREATE INDEX ON t3 (c) WHERE c IS NOT NULL;
    CREATE INDEX ON t3 (s DESC) INCLUDE (b); CREATE UNIQUE INDEX ON t3 (id) WHERE f;
    CREATE TABLE t4 (id int, a int, b int, c int, s text, n numeric, f bool);";

/// What an expression can read.
#[derive(Clone, Default)]
struct Scope {
    columns: Vec<String>,
    /// The aliases of tables.
    tables: Vec<String>,
    outer_columns: Vec<String>,
}

impl Scope {
    fn list_visible_columns(&self) -> Vec<String> {
        [&self.columns[..], &self.outer_columns].concat()
    }
}

pub struct Generator {
    pub random: StdRng,
    alias_count: usize,
    /// The visible common tables, which have [`COLUMNS`].
    common_tables: Vec<String>,
}

impl Generator {
    pub fn from_seed(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed), alias_count: 0, common_tables: Vec::new() }
    }

    pub fn generate_setup(&mut self, row_counts: [usize; 4]) -> String {
        let mut script = SCHEMA.to_owned();
        for (table, row_count) in TABLES.into_iter().zip(row_counts) {
            let mut ids = Vec::from_iter(0..row_count);
            ids.shuffle(&mut self.random);
            for id in ids {
                let [a, b, c, n] =
                    [(); 4].map(|()| self.choose(&["NULL", "0", "1", "2", "2", "3", "4", "5"]));
                let a = if table == "t3" { a.replace("NULL", "1") } else { a };
                let s = self.choose(&["NULL", "''", "'a'", "'ab'", "'abc'", "'b'"]);
                let f = self.choose(&["NULL", "true", "false"]);
                script += &format!(
                    "INSERT INTO {table} VALUES ({id}, {a}, {b}, {c}, {s}, {n} * 2.5, {f});"
                );
            }
        }
        script
    }

    /// Returns a query, and whether it determines the order of its rows.
    pub fn generate_statement(&mut self, depth: usize) -> (String, bool) {
        if self.random.random_bool(0.15) {
            return (self.generate_locking_statement(depth), false);
        }
        let width = self.random.random_range(1..=3);
        let query = self.generate_body(&[], width, depth);
        if self.random.random_bool(0.5) {
            (query, false)
        } else {
            (query + &self.generate_order(width), true)
        }
    }

    /// An update moves its rows within the indexes that it may be scanning.
    fn generate_locking_statement(&mut self, depth: usize) -> String {
        let columns = COLUMNS.map(|column| format!("target.{column}")).into();
        let scope = Scope { columns, tables: vec!["target".to_owned()], ..Scope::default() };
        let table = self.choose(&TABLES);
        let (source, source_scope) = self.generate_item(&[], depth);
        let condition = self.generate_condition(&scope, depth);
        let join = format!(
            "{source} WHERE {} = {} AND {condition}",
            self.choose(&scope.columns),
            self.choose(&source_scope.columns)
        );
        let update = format!("UPDATE {table} target SET a = target.a + 1, c = target.b");
        self.choose(&[
            format!("{update} WHERE {condition} RETURNING *"),
            format!("{update} FROM {join} RETURNING target.*"),
            format!("DELETE FROM {table} target USING {join} RETURNING target.*"),
            format!("SELECT target.* FROM {table} target, {join} FOR UPDATE OF target"),
        ])
    }

    fn choose(&mut self, options: &[impl AsRef<str>]) -> String {
        options.choose(&mut self.random).map_or("1", AsRef::as_ref).to_owned()
    }

    fn create_alias(&mut self) -> String {
        self.alias_count += 1;
        format!("r{}", self.alias_count)
    }

    fn generate_list(
        &mut self,
        length: usize,
        mut generate: impl FnMut(&mut Self) -> String,
    ) -> String {
        Vec::from_iter((0..length).map(|_| generate(self))).join(", ")
    }

    fn generate_direction(&mut self) -> String {
        self.choose(&["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
    }

    /// Sorts by all outputs, so that a limit has one result.
    fn generate_order(&mut self, width: usize) -> String {
        let common_direction = self.random.random_bool(0.6).then(|| self.generate_direction());
        let keys = (1..=width).map(|number| {
            format!(
                "{number}{}",
                common_direction.clone().unwrap_or_else(|| self.generate_direction())
            )
        });
        let keys = Vec::from_iter(keys).join(", ");
        let limits = [
            "",
            "",
            "LIMIT 1",
            "LIMIT 4",
            "LIMIT $1::int",
            "LIMIT 3 OFFSET 2",
            "FETCH FIRST 2 ROWS WITH TIES",
        ];
        format!(" ORDER BY {keys} {}", self.choose(&limits))
    }

    fn generate_query(&mut self, outer: &[String], width: usize, depth: usize) -> String {
        let query = self.generate_body(outer, width, depth);
        if self.random.random_bool(0.2) { query + &self.generate_order(width) } else { query }
    }

    fn generate_body(&mut self, outer: &[String], width: usize, depth: usize) -> String {
        match self.random.random_range(0..16) {
            0 | 1 if depth > 0 => {
                let operator = self.choose(&[
                    "UNION ALL",
                    "UNION ALL",
                    "UNION",
                    "EXCEPT",
                    "EXCEPT ALL",
                    "INTERSECT ALL",
                ]);
                let [left, right] = [(); 2].map(|()| self.generate_query(outer, width, depth - 1));
                format!("({left}) {operator} ({right})")
            }
            2 | 3 if depth > 0 => {
                let name = self.create_alias();
                let mut definition = self.generate_query(outer, COLUMNS.len(), depth - 1);
                if self.random.random_bool(0.25) {
                    let table = self.choose(&TABLES);
                    definition = format!(
                        "SELECT id::int8, a::int8, b::int8, c::int8 FROM ({definition}) x (id, a, b, c) \
                         UNION SELECT y.id, y.a, y.b, x.c FROM {name} x JOIN {table} y ON y.id = x.a"
                    );
                }
                let mode = self.choose(&["", "MATERIALIZED", "NOT MATERIALIZED"]);
                self.common_tables.push(name.clone());
                let select = self.generate_select(outer, width, depth);
                self.common_tables.pop();
                format!("WITH RECURSIVE {name} (id, a, b, c) AS {mode} ({definition}) {select}")
            }
            _ => self.generate_select(outer, width, depth),
        }
    }

    fn generate_select(&mut self, outer: &[String], width: usize, depth: usize) -> String {
        let item_count = self.random.random_range(1..=depth + 1);
        let (mut from, scope) = self.generate_from(outer, item_count, depth);
        let condition_count = self.random.random_range(0..=2);
        for keyword in ["WHERE", "AND"].into_iter().take(condition_count) {
            from += &format!(" {keyword} {}", self.generate_condition(&scope, depth));
        }
        let outputs =
            self.generate_list(width, |generator| generator.generate_value(&scope, depth));
        let [first, second] = [(); 2].map(|()| self.choose(&scope.columns));
        match self.random.random_range(0..14) {
            0 => format!("SELECT DISTINCT {outputs} FROM {from}"),
            1 => format!(
                "SELECT {} FROM {from}",
                self.generate_list(width, |generator| generator.generate_aggregate(&scope))
            ),
            2 | 3 => {
                let columns = vec![first.clone(), second.clone(), self.generate_aggregate(&scope)];
                let groups = Scope { columns, ..Scope::default() };
                let outputs =
                    self.generate_list(width, |generator| generator.generate_value(&groups, 0));
                let having = if self.random.random_bool(0.4) {
                    self.generate_condition(&groups, 0)
                } else {
                    "true".to_owned()
                };
                let keys = self
                    .choose(&["@", "@", "@", "ROLLUP (@)"])
                    .replace('@', &format!("{first}, {second}"));
                format!("SELECT {outputs} FROM {from} GROUP BY {keys} HAVING {having}")
            }
            4 => {
                let partition = self.choose(&[String::new(), format!("PARTITION BY {first}")]);
                let call = ["count(@)", "min(@)", "sum(@::int)", "rank()"]
                    .map(|call| call.replace('@', &self.choose(&scope.columns)));
                let call = format!(
                    "{} OVER ({partition} ORDER BY {second}{})",
                    self.choose(&call),
                    self.generate_direction()
                );
                format!(
                    "SELECT {} FROM {from}",
                    [&call[..], &first, &second, "1"][..width].join(", ")
                )
            }
            5 => {
                let direction = self.generate_direction();
                let select = format!(
                    "SELECT DISTINCT ON (1) {first}, {second} + 0 FROM {from} ORDER BY 1, 2{direction}"
                );
                format!(
                    "SELECT {} FROM ({select}) x (a, b)",
                    ["a", "b", "a", "b"][..width].join(", ")
                )
            }
            _ => format!("SELECT {outputs} FROM {from}"),
        }
    }

    fn generate_aggregate(&mut self, scope: &Scope) -> String {
        let call =
            self.choose(&["count(*)", "count(DISTINCT @)", "min(@)", "max(@)", "sum(@)::int8"]);
        call.replace('@', &self.choose(&scope.columns))
    }

    fn generate_from(
        &mut self,
        outer: &[String],
        item_count: usize,
        depth: usize,
    ) -> (String, Scope) {
        if item_count == 1 {
            return self.generate_item(outer, depth);
        }
        let left_count = self.random.random_range(1..item_count);
        let (left, mut scope) = self.generate_from(outer, left_count, depth);
        let kind = self.choose(&["INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"]);
        let is_lateral = matches!(&kind[..], "INNER" | "LEFT")
            && left_count + 1 == item_count
            && self.random.random_bool(0.4);
        let visible = if is_lateral { scope.list_visible_columns() } else { outer.to_vec() };
        let (right, right_scope) = self.generate_from(&visible, item_count - left_count, depth);
        let operator = if kind == "FULL" || self.random.random_bool(0.8) {
            "=".to_owned()
        } else {
            self.choose(&COMPARISONS)
        };
        let mut condition = format!(
            "{} {operator} {}",
            self.choose(&scope.columns),
            self.choose(&right_scope.columns)
        );
        scope.columns.extend(right_scope.columns);
        scope.tables.extend(right_scope.tables);
        if self.random.random_bool(0.3) {
            condition += &format!(" AND {}", self.generate_condition(&scope, depth));
        }
        (format!("({left} {kind} JOIN {right} ON {condition})"), scope)
    }

    fn generate_item(&mut self, outer: &[String], depth: usize) -> (String, Scope) {
        let alias = self.create_alias();
        let columns = COLUMNS.iter().map(|column| format!("{alias}.{column}")).collect();
        let mut scope = Scope { columns, tables: Vec::new(), outer_columns: outer.to_vec() };
        let source = match self.random.random_range(0..16) {
            0..4 if depth > 0 => {
                format!("LATERAL ({})", self.generate_query(outer, COLUMNS.len(), depth - 1))
            }
            4 => format!("LATERAL (VALUES (1, 2, NULL, {}), (2, 2, 3, 0))", self.choose(outer)),
            5 => format!(
                "LATERAL (SELECT g, g % 2, generate_series(1, 2), 3 FROM generate_series(0, {}::int % 4) g)",
                self.choose(outer)
            ),
            6..13 if !self.common_tables.is_empty() => self.choose(&self.common_tables.clone()),
            _ => {
                scope.tables.push(alias.clone());
                self.choose(&TABLES)
            }
        };
        (format!("{source} {alias} (id, a, b, c)"), scope)
    }

    /// Returns a value that is the same for all rows of `scope`.
    fn generate_fixed_value(&mut self, scope: &Scope) -> String {
        if !scope.outer_columns.is_empty() && self.random.random_bool(0.6) {
            return self.choose(&scope.outer_columns);
        }
        self.choose(&[
            "0",
            "1",
            "1",
            "2",
            "2",
            "2",
            "3",
            "3",
            "4",
            "NULL::int",
            "$1::int",
            "$2::int",
            "$3::int",
        ])
    }

    fn generate_value(&mut self, scope: &Scope, depth: usize) -> String {
        let column = self.choose(&scope.columns);
        match self.random.random_range(0..16) {
            0 => self.generate_fixed_value(scope),
            1 => format!("({column} + 1)"),
            2 => format!("coalesce({column}, {})", self.generate_value(scope, 0)),
            3 => format!(
                "CASE WHEN {} THEN {column} ELSE 1 END",
                self.generate_condition(scope, depth)
            ),
            4 if depth > 0 => format!(
                "({} ORDER BY 1 LIMIT 1)",
                self.generate_body(&scope.list_visible_columns(), 1, depth - 1)
            ),
            _ => column,
        }
    }

    fn generate_condition(&mut self, scope: &Scope, depth: usize) -> String {
        let [column, other] = [(); 2].map(|()| self.choose(&scope.columns));
        let [first, second] = [(); 2].map(|()| self.generate_fixed_value(scope));
        let operator = self.choose(&COMPARISONS);
        match self.random.random_range(0..28) {
            0..5 => {
                let [left, right] = [(); 2].map(|()| self.generate_condition(scope, depth));
                format!(
                    "{}({left} {} {right})",
                    self.choose(&["", "", "", "NOT "]),
                    self.choose(&["OR", "OR", "AND"])
                )
            }
            5..10 if depth > 0 => {
                let (usage, width) = match self.random.random_range(0..8) {
                    0..3 => ("EXISTS".to_owned(), 1),
                    3..6 => (format!("{} IN", self.generate_value(scope, 0)), 1),
                    6 => (format!("({column}, {other}) IN"), 2),
                    _ => (format!("{column} {operator} {}", self.choose(&["ANY", "ALL"])), 1),
                };
                let query = self.generate_query(&scope.list_visible_columns(), width, depth - 1);
                format!("{}{usage} ({query})", self.choose(&["", "", "NOT "]))
            }
            10 | 11 if !scope.tables.is_empty() => {
                let tests = [
                    "@.f",
                    "NOT @.f",
                    "@.f IS NOT TRUE",
                    "@.s LIKE 'a%'",
                    "@.s < 'abc'",
                    "@.n > 7",
                    "@.n = 5",
                    "@.b + $2::int = 3",
                    "@.s LIKE repeat('a', $1::int) || '%'",
                ];
                self.choose(&tests).replace('@', &self.choose(&scope.tables))
            }
            12 | 13 => format!("{column} IS {}NULL", self.choose(&["", "NOT "])),
            14 => format!("{column} IS {}DISTINCT FROM {first}", self.choose(&["", "NOT "])),
            15 => format!("{column} {}IN ({first}, {second}, 2)", self.choose(&["", "", "NOT "])),
            16 => format!("{column} = ANY (ARRAY[{first}, {second}, 3])"),
            17 => format!("({column}, {other}) {operator} ({first}, {second})"),
            18 => format!("({column} > {first} OR ({column} = {first} AND {other} > {second}))"),
            19 => format!("({first} IS NULL OR {column} = {first})"),
            20 => format!("({column} {operator} {first} OR {column} IS NULL)"),
            21 => format!("{column} = coalesce({first}, {other})"),
            22 | 23 => format!(
                "{} {operator} {}",
                self.generate_value(scope, depth),
                self.generate_value(scope, 0)
            ),
            _ => format!("{column} {operator} {first}"),
        }
    }
}
