//! Rewrites the SQL of a test, so that its tables are partitioned or wide. No answer may change.

use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_parser::ast::{
    ColumnDefault, ConstraintKind, CreateTable, Definition, Statement, TableElement,
};
use celldb_sql_parser::{parse_statements, quote_identifier};

/// More than the bits of two machine words.
const PADDING_COLUMN_COUNT: usize = 130;
/// Leaves room for the parts that the derived names add.
const MAX_NAME_BYTES: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableLayout {
    Unchanged,
    /// The table is partitioned at two levels, and all its rows are in one leaf.
    SingleLeaf,
    /// Like `SingleLeaf`, with four leaves for an integer key: below 2, 2, 3 to 9, and the rest.
    SeveralLeaves,
    /// The table is the only leaf below two levels of parents.
    Partition,
    /// Null columns precede those of the table.
    Wide,
}

impl TableLayout {
    /// Returns the layout that `CELLDB_TABLE_LAYOUT` names.
    ///
    /// # Panics
    /// Panics if that is set to an unknown name.
    pub fn from_environment() -> Self {
        let Ok(name) = std::env::var("CELLDB_TABLE_LAYOUT") else { return Self::Unchanged };
        let mut layouts =
            [Self::SingleLeaf, Self::SeveralLeaves, Self::Partition, Self::Wide].into_iter();
        layouts
            .find(|layout| format!("{layout:?}") == name)
            .expect("CELLDB_TABLE_LAYOUT names a layout")
    }
}

pub struct LayoutRewriter {
    layout: TableLayout,
    /// The tables that keep their layout.
    pub skipped_names: BTreeSet<String>,
    /// The declared columns of each rewritten table.
    pub tables: BTreeMap<String, Vec<String>>,
}

impl LayoutRewriter {
    /// Starts the name of each column that [`TableLayout::Wide`] adds.
    pub const PADDING_PREFIX: &str = "padding_column_";

    pub fn new(layout: TableLayout, skipped_names: BTreeSet<String>) -> Self {
        Self { layout, skipped_names, tables: BTreeMap::new() }
    }

    /// Replaces the name of each leaf in `text` with that of its table.
    pub fn restore_table_names(text: &str) -> String {
        ["__1", "__2", "__3", "__rest"]
            .iter()
            .fold(text.to_owned(), |text, suffix| text.replace(suffix, ""))
    }

    /// Rewrites the statements of one request.
    pub fn rewrite_script(&mut self, text: &str) -> String {
        let mut script = text.to_owned();
        if self.layout != TableLayout::Unchanged && text.contains("CREATE TABLE") {
            let statements = parse_statements(text).unwrap_or_default().into_iter();
            let texts = Vec::from_iter(statements.map(|parsed| {
                self.rewrite_statement(&parsed.statement, parsed.text)
                    .unwrap_or_else(|| parsed.text.to_owned())
            }));
            if !texts.is_empty() {
                script = texts.join(";\n");
            }
        }
        let is_indexed = |name: &String| script.contains(&format!(" ON {name} "));
        match self.layout {
            TableLayout::Wide => self.name_inserted_columns(&script),
            TableLayout::SingleLeaf | TableLayout::SeveralLeaves
                if self.tables.keys().any(is_indexed) =>
            {
                script.replace("INDEX CONCURRENTLY", "INDEX")
            }
            _ => script,
        }
    }

    fn rewrite_statement(&mut self, statement: &Statement, text: &str) -> Option<String> {
        let Statement::Definition(definition) = statement else { return None };
        let Definition::CreateTable(table) = &**definition else { return None };
        let get_name = |element: &TableElement| match element {
            TableElement::Column(column) => Some(quote_identifier(&column.name).to_string()),
            TableElement::Like { .. } => None,
        };
        let (name, columns) =
            (&table.name.name, table.elements.iter().map(get_name).collect::<Option<Vec<_>>>()?);
        if columns.is_empty()
            || !text.ends_with(')')
            || text.contains(") WITH (")
            || name.len() > MAX_NAME_BYTES
            || *table.partitioning != Default::default()
            || table.if_not_exists
            || table.name.schema.is_some()
            || quote_identifier(name) != name.as_str()
            || self.skipped_names.contains(name)
        {
            return None;
        }
        let text = match self.layout {
            TableLayout::Unchanged => return None,
            TableLayout::SingleLeaf | TableLayout::SeveralLeaves => self.add_leaves(table, text)?,
            TableLayout::Partition => {
                let key = quote_identifier(find_partition_key(table, false)?.0);
                format!(
                    "{text};
                    DROP TABLE IF EXISTS {name}__root;
                    CREATE TABLE {name}__root (LIKE {name} INCLUDING GENERATED) PARTITION BY LIST ({key});
                    CREATE TABLE {name}__parent PARTITION OF {name}__root DEFAULT PARTITION BY LIST ({key});
                    ALTER TABLE {name}__parent ATTACH PARTITION {name} DEFAULT"
                )
            }
            TableLayout::Wide => {
                let format_column = |index| format!("{}{index}_{name} int, ", Self::PADDING_PREFIX);
                let padding = String::from_iter((0..PADDING_COLUMN_COUNT).map(format_column));
                text.replacen('(', &format!("({padding}"), 1)
            }
        };
        self.tables.insert(name.clone(), columns);
        Some(text)
    }

    fn add_leaves(&self, table: &CreateTable, text: &str) -> Option<String> {
        let (name, (key, is_integer)) = (&table.name.name, find_partition_key(table, true)?);
        let key = quote_identifier(key);
        let mut text = format!(
            "{text} PARTITION BY RANGE ({key});
            CREATE TABLE {name}__parent PARTITION OF {name} DEFAULT PARTITION BY RANGE ({key})"
        );
        if is_integer && self.layout == TableLayout::SeveralLeaves {
            text += &format!(
                "; CREATE TABLE {name}__1 PARTITION OF {name} FOR VALUES FROM (MINVALUE) TO (2);
                CREATE TABLE {name}__2 PARTITION OF {name}__parent FOR VALUES FROM (2) TO (3);
                CREATE TABLE {name}__3 PARTITION OF {name}__parent FOR VALUES FROM (3) TO (10)"
            );
        }
        Some(text + &format!("; CREATE TABLE {name}__rest PARTITION OF {name}__parent DEFAULT"))
    }

    /// Adds a column list to each `INSERT` that has none, also in the body of a function.
    fn name_inserted_columns(&self, text: &str) -> String {
        let add_list = |part: &str| {
            let (name, source) = part.split_once(char::is_whitespace)?;
            let (columns, source) = (self.tables.get(name)?, source.trim_start());
            let values = source.strip_prefix("VALUES").map(str::trim_start);
            let list =
                values.map_or(source.strip_prefix("SELECT "), |row| row.strip_prefix('('))?;
            let columns =
                columns.get(..count_list_items(list)).filter(|_| !list.starts_with('*'))?;
            Some(format!("{name} ({}) {source}", columns.join(", ")))
        };
        let parts = text.split("INSERT INTO ");
        Vec::from_iter(parts.map(|part| add_list(part).unwrap_or_else(|| part.to_owned())))
            .join("INSERT INTO ")
    }
}

/// Returns a column of a simple type, and whether that is an integer. With `is_in_keys`, it is in
/// every unique key.
fn find_partition_key(table: &CreateTable, is_in_keys: bool) -> Option<(&str, bool)> {
    table.elements.iter().find_map(|element| {
        let TableElement::Column(column) = element else { return None };
        let type_name = column.type_name.name.name.as_str();
        let is_integer = ["int", "serial"].iter().any(|part| type_name.contains(part))
            && type_name != "interval"
            && !type_name.ends_with("range");
        let is_simple =
            is_integer || ["text", "varchar", "numeric", "date", "uuid"].contains(&type_name);
        let mut kinds = table.constraints.iter().map(|constraint| &constraint.kind);
        let fits_keys = kinds.all(|kind| match kind {
            ConstraintKind::Key { columns, .. } => columns.contains(&column.name),
            kind => !matches!(kind, ConstraintKind::Exclusion(_)),
        });
        let is_generated = matches!(column.default, Some(ColumnDefault::Generated(_)));
        (is_simple && !column.type_name.is_array && !is_generated && (fits_keys || !is_in_keys))
            .then_some((column.name.as_str(), is_integer))
    })
}

/// Returns the number of expressions in the row or the select list at the start of `text`.
fn count_list_items(text: &str) -> usize {
    let (mut item_count, mut depth, mut is_quoted) = (1, 0, false);
    for (index, character) in text.char_indices() {
        let is_keyword = |keyword| text[index..].trim_start().starts_with(keyword);
        match character {
            '\'' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            '(' | '[' => depth += 1,
            ')' | ']' if depth > 0 => depth -= 1,
            _ if depth > 0 => {}
            ',' => item_count += 1,
            ')' | ';' => break,
            ' ' | '\n' if ["FROM ", "UNION ", "RETURNING ", "ON "].into_iter().any(is_keyword) => {
                break;
            }
            _ => {}
        }
    }
    item_count
}
