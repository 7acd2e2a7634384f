//! Prints a view as a query that has its meaning in the current catalog.
//!
//! `*` and `NATURAL` become lists of columns, and column names get qualifiers. A relation that has
//! changed gets an alias with the names that the text knows. If a schema is needed to tell it
//! from another `FROM` item, the alias is a new name. All other text is kept.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::ops::RangeInclusive;
use std::sync::Arc;

use celldb_sql_catalog::{BoundRange, Catalog, ColumnId, Oid, View};
use celldb_sql_parser::parse_query;
use celldb_sql_types::{SqlError, SqlResult, check_interrupt, quote_identifier};

use super::bound_text::BoundText;
use super::citext::qualify_citext_comparisons;
use super::token_editor::TokenEditor;
use crate::bind::{Binder, NameUse, Parameters, QualifiedColumn, ReferenceKind, RelationReference};

struct ViewPrinter<'a> {
    text: BoundText<'a>,
    /// The names that a column must not have if its relation has gained it after the view's creation.
    used_names: BTreeSet<String>,
    /// No list of names can replace a `*`, so the relations must not show their later columns.
    has_star: bool,
    /// The aliases of the relations that cannot use their name in the text as one.
    fresh_aliases: BTreeMap<Oid, String>,
    has_added_alias: bool,
    /// A reference could not be rewritten to one of `fresh_aliases`.
    has_stale_reference: bool,
    /// See [`BoundText::list_narrowed_stars`].
    narrowed_stars: BTreeMap<usize, Vec<bool>>,
    /// The `FROM` item that `write_own_table` has written.
    own_range_position: Option<u32>,
}

/// What the names in the text of a view refer to.
#[derive(Default)]
struct ViewNames {
    uses: BTreeMap<u32, NameUse>,
    references: Vec<RelationReference>,
}

impl ViewNames {
    fn list_shadowed_references(&self) -> impl Iterator<Item = &RelationReference> {
        self.references.iter().filter(|reference| reference.is_shadowed)
    }
}

/// Returns the result of `pg_get_viewdef`.
pub fn format_view(view: &View, catalog: &Catalog) -> SqlResult<String> {
    print_view(view, catalog)?.format(view)
}

/// Like [`format_view`], but fails if the text may have another meaning than `view`.
pub fn format_equivalent_view(view: &View, catalog: &Catalog) -> SqlResult<String> {
    let printer = print_view(view, catalog)?;
    if printer.has_stale_reference {
        return Err(SqlError::unsupported(
            "printing a reference to a relation whose name another FROM item has",
        ));
    }
    printer.format(view)
}

/// Prints the query of a policy, whose table is its first `FROM` item. `CREATE POLICY` can give that
/// table no alias, so it and its columns get their current names.
pub(super) fn format_without_own_aliases(view: &View, catalog: &Catalog) -> SqlResult<String> {
    let mut names = resolve_names(view, catalog)?;
    let own_names = OwnNames::extract(&mut names);
    let print = |has_fresh_aliases| {
        let mut printer = ViewPrinter::new(view, catalog)?;
        printer.write_own_table(&own_names)?;
        if has_fresh_aliases {
            printer.write_fresh_aliases(&names);
        }
        printer.write_query(&names).map(|()| printer)
    };
    let mut printer = print(false)?;
    if printer.has_added_alias && names.list_shadowed_references().next().is_some() {
        printer = print(true)?;
    }
    qualify_citext_comparisons(printer.text.format()?, Parameters::default(), catalog)
}

/// The names in a policy that refer to the row under test, by character position.
struct OwnNames {
    /// The columns without a qualifier, and their names in the text.
    columns: Vec<(u32, String)>,
    references: Vec<u32>,
}

impl OwnNames {
    fn extract(names: &mut ViewNames) -> Self {
        let references = names.references.extract_if(.., |reference| reference.is_first_range);
        let references = Vec::from_iter(references.map(|reference| reference.position.0));
        let mut columns = Vec::new();
        names.uses.retain(|position, name_use| match name_use {
            _ if references.contains(position) => false,
            NameUse::Column(column) if column.is_in_first_range => {
                columns.push((*position, column.name.clone()));
                false
            }
            _ => true,
        });
        Self { columns, references }
    }
}

fn print_view<'a>(view: &'a View, catalog: &'a Catalog) -> SqlResult<ViewPrinter<'a>> {
    let names = resolve_names(view, catalog)?;
    let mut printer = ViewPrinter::new(view, catalog)?;
    printer.write_query(&names)?;
    // An added alias removes the schemas, which the shadowed references need.
    if printer.has_added_alias && names.list_shadowed_references().next().is_some() {
        printer = ViewPrinter::new(view, catalog)?;
        printer.write_fresh_aliases(&names);
        printer.write_query(&names)?;
    }
    Ok(printer)
}

/// Returns `query`, inside another one if its columns do not have the names of those of `view`.
fn apply_column_names(query: String, view: &View, catalog: &Catalog) -> String {
    let names = view.columns.iter().map(|column| &column.name);
    let mut binder = Binder::new(catalog, Parameters::default());
    binder.is_printing = true;
    match parse_query(&query).and_then(|query| binder.bind_typed_query(&query)) {
        Ok(description)
            if description.columns.iter().map(|column| &column.name).ne(names.clone()) =>
        {
            let names = format_names(&names.cloned().collect::<Vec<_>>());
            format!("SELECT * FROM ({query}) AS {}({names})", quote_identifier(&view.name))
        }
        _ => query,
    }
}

fn resolve_names(view: &View, catalog: &Catalog) -> SqlResult<ViewNames> {
    let mut binder = Binder::new(catalog, Parameters::default());
    binder.bindings = Arc::clone(&view.query.bindings);
    binder.is_printing = true;
    binder.findings.usage.names = Some(BTreeMap::new());
    match binder.bind_typed_query(&view.query.query) {
        Ok(_) => Ok(ViewNames {
            uses: binder.findings.usage.names.unwrap_or_default(),
            references: binder.findings.usage.relation_references,
        }),
        // A catalog of version 1 or 2 can hold an invalid view, which is printed as it is stored.
        Err(_) => check_interrupt().map(|()| ViewNames::default()),
    }
}

impl<'a> ViewPrinter<'a> {
    fn new(view: &'a View, catalog: &'a Catalog) -> SqlResult<Self> {
        let text = BoundText::new(&view.query.text, &view.query.bindings, catalog)?;
        Ok(Self {
            used_names: text.editor.list_identifiers().map(str::to_owned).collect(),
            text,
            has_star: false,
            fresh_aliases: BTreeMap::new(),
            has_added_alias: false,
            has_stale_reference: false,
            narrowed_stars: BTreeMap::new(),
            own_range_position: None,
        })
    }

    fn format(self, view: &View) -> SqlResult<String> {
        let catalog = self.text.catalog;
        let query = apply_column_names(self.text.format()?, view, catalog);
        Ok(format!(" {};", qualify_citext_comparisons(query, Parameters::default(), catalog)?))
    }

    fn write_own_table(&mut self, names: &OwnNames) -> SqlResult<()> {
        let BoundText { editor, bindings, catalog, .. } = &mut self.text;
        let Some((&position, range)) = bindings.ranges.first_key_value() else { return Ok(()) };
        let table = catalog.get_table(range.relation_id)?;
        self.own_range_position = Some(position);
        self.used_names.insert(table.name.clone());
        let mut spans = Vec::new();
        for &position in [position].iter().chain(&names.references) {
            let start = editor.find_token(position)?;
            spans.push(start..=editor.find_name_end(start));
        }
        // Only the schema tells the table from a `FROM` item of a subquery that has its name.
        let may_be_hidden = (0..editor.count_tokens()).any(|index| {
            editor.get_identifier(index) == Some(&table.name)
                && !spans.iter().any(|span| span.contains(&index))
        });
        let full_name = catalog.qualify_name(table.id, &table.name).quote();
        let qualifier = match may_be_hidden {
            true => full_name.clone(),
            false => quote_identifier(&table.name).into_owned(),
        };
        let format_column = |old_name: &str| {
            let id = range.columns.iter().find(|(_, name)| name == old_name).map(|(id, _)| *id);
            let column = id.and_then(|id| table.get_column(id).ok());
            quote_identifier(column.map_or(old_name, |column| &column.name)).into_owned()
        };
        let has_subquery = bindings.ranges.len() > 1
            || (1..editor.count_tokens()).any(|index| editor.get_symbol(index) == "select");
        for (position, old_name) in &names.columns {
            let (index, name) = (editor.find_token(*position)?, format_column(old_name));
            let text = if has_subquery { format!("{qualifier}.{name}") } else { name };
            editor.replace_tokens(index..=index, text);
        }
        for (start, end) in spans.split_off(1).into_iter().map(RangeInclusive::into_inner) {
            match editor.get_identifier(end).map(str::to_owned) {
                None => editor.replace_tokens(start..=end - 2, qualifier.clone()),
                Some(name) if end > start => editor
                    .replace_tokens(start..=end, format!("{qualifier}.{}", format_column(&name))),
                // A whole row, whose new name could be that of a column.
                Some(name) if name != table.name => {
                    editor.replace_tokens(start..=end, format!("({qualifier}.*)"))
                }
                Some(_) => {}
            }
        }
        editor.replace_tokens(spans.remove(0), full_name);
        Ok(())
    }

    fn write_query(&mut self, names: &ViewNames) -> SqlResult<()> {
        let shadowed_positions: BTreeSet<_> =
            names.list_shadowed_references().map(|reference| reference.position.0).collect();
        let aliased_positions: BTreeSet<_> = (names.references.iter())
            .filter(|reference| self.fresh_aliases.contains_key(&reference.relation_id))
            .map(|reference| reference.position.0)
            .collect();
        for (&position, name_use) in &names.uses {
            if let NameUse::Star(columns) = name_use {
                self.text.star_widths.insert(self.text.editor.find_token(position)?, columns.len());
            }
        }
        self.narrowed_stars = self.text.list_narrowed_stars()?;
        for (&position, name_use) in &names.uses {
            if matches!(name_use, NameUse::Column(_)) && aliased_positions.contains(&position) {
                // The name is a whole row, which `write_fresh_aliases` has replaced.
                continue;
            }
            if matches!(name_use, NameUse::Star(_)) && shadowed_positions.contains(&position) {
                // The other `FROM` item could capture the names in a list.
                self.keep_star(self.text.editor.find_token(position)?);
            } else {
                self.write_name_use(self.text.editor.find_token(position)?, name_use);
            }
        }
        for (&position, range) in &self.text.bindings.ranges {
            if self.own_range_position != Some(position) {
                self.write_range(self.text.editor.find_token(position)?, range);
            }
        }
        // A condition follows the alias that its right operand may have received.
        let editor = &mut self.text.editor;
        for name_use in names.uses.values() {
            if let NameUse::NaturalJoin { end, column_names } = name_use {
                editor
                    .insert_after(editor.find_token(end.0)?, &format_join_condition(column_names));
            }
        }
        Ok(())
    }

    /// Chooses an alias for each relation with a shadowed reference, and writes it into all its
    /// references. The `FROM` items of one relation can share it, as they shared their name.
    fn write_fresh_aliases(&mut self, names: &ViewNames) {
        // A column would hide a whole row of the same name.
        let ranges = self.text.bindings.ranges.values();
        let column_names: BTreeSet<_> =
            ranges.flat_map(|range| &range.columns).map(|(_, name)| name).collect();
        let mut candidates = (1..)
            .map(|number| format!("relation_{number}"))
            .filter(|name| !column_names.contains(name));
        for &RelationReference { relation_id, .. } in names.list_shadowed_references() {
            if self.text.catalog.find_relation_by_id(relation_id).is_none() {
                // `write_range` does not see a system relation.
                self.has_stale_reference = true;
            } else if let Entry::Vacant(entry) = self.fresh_aliases.entry(relation_id)
                && let Some(alias) = candidates.find(|name| !self.used_names.contains(name))
            {
                self.used_names.insert(entry.insert(alias).clone());
            }
        }
        let editor = &mut self.text.editor;
        let mut named_output_ends = BTreeSet::new();
        for reference in &names.references {
            let Some(alias) = self.fresh_aliases.get(&reference.relation_id) else { continue };
            let Ok(start) = editor.find_token(reference.position.0) else {
                self.has_stale_reference = true;
                continue;
            };
            let end = match editor.find_name_end(start) {
                end if end == start || reference.kind == ReferenceKind::LockTarget => end,
                end => end - 2,
            };
            editor.replace_tokens(start..=end, alias.clone());
            if let ReferenceKind::WholeRowOutput { end } = reference.kind
                && named_output_ends.insert(end.0)
            {
                let suffix = format!(" AS {}", quote_identifier(&reference.range_name));
                match editor.find_token(end.0) {
                    Ok(index) => editor.insert_alias(index, suffix),
                    Err(_) => self.has_stale_reference = true,
                }
            }
        }
    }

    fn format_column(&self, column: &QualifiedColumn) -> String {
        let alias = column.relation_id.and_then(|id| self.fresh_aliases.get(&id));
        let names = alias.or(column.range_name.as_ref()).into_iter().chain([&column.name]);
        names.map(|name| quote_identifier(name)).collect::<Vec<_>>().join(".")
    }

    fn write_name_use(&mut self, index: usize, name_use: &NameUse) {
        match name_use {
            NameUse::Column(column) => {
                let text = self.format_column(column);
                self.text.editor.replace_tokens(index..=index, text);
            }
            NameUse::Star(columns) => self.expand_star(index, columns),
            NameUse::NaturalJoin { column_names, .. } => {
                self.text.editor.replace_tokens(index..=index, String::new());
                self.used_names.extend(column_names.iter().cloned());
            }
            NameUse::UnexpandedCall { column_name, has_alias } => {
                self.write_unexpanded_call(index, column_name, *has_alias);
            }
        }
    }

    /// Moves the call at `index` from `FROM` to a select list, which does not expand its rows.
    fn write_unexpanded_call(&mut self, index: usize, column_name: &str, has_alias: bool) {
        let editor = &mut self.text.editor;
        let tokens = RangeTokens::find(editor, index, has_alias);
        let call_end = editor.skip_list(tokens.name);
        if editor.get_symbol(index.wrapping_sub(1)) != "lateral" {
            editor.insert_before(index, "LATERAL ");
        }
        editor.insert_before(index, "(SELECT ");
        editor.insert_after(call_end, &format!(" AS {})", quote_identifier(column_name)));
        if tokens.source_end > call_end {
            editor.insert_before(index, "*, pg_catalog.row_number() OVER () AS ordinality ");
            editor.insert_before(index, "FROM (SELECT ");
            editor.replace_tokens(call_end + 1..=tokens.source_end, "AS elements)".to_owned());
        }
        if !has_alias {
            let name = quote_identifier(editor.get_identifier(tokens.name).unwrap_or_default());
            editor.insert_after(tokens.source_end, &format!(" AS {name}"));
        }
    }

    /// Leaves the `*` that starts at `index` in the text.
    fn keep_star(&mut self, index: usize) {
        self.has_star = true;
        self.has_stale_reference |=
            self.narrowed_stars.get(&index).is_some_and(|are_kept| are_kept.contains(&true));
    }

    /// `index` is the first token of `*` or `range.*`, or the name in `TABLE name`.
    fn expand_star(&mut self, index: usize, columns: &[QualifiedColumn]) {
        let are_kept = self.narrowed_stars.get(&index).into_iter().flatten().chain(repeat(&true));
        let columns = columns.iter().zip(are_kept);
        let columns =
            Vec::from_iter(columns.filter_map(|(column, is_kept)| is_kept.then_some(column)));
        if columns.is_empty() || columns.iter().any(|column| column.is_ambiguous) {
            return self.keep_star(index);
        }
        let merged_columns = columns.iter().filter(|column| column.range_name.is_none());
        self.used_names.extend(merged_columns.map(|column| column.name.clone()));
        let list =
            columns.iter().map(|column| self.format_column(column)).collect::<Vec<_>>().join(", ");
        let editor = &mut self.text.editor;
        match find_relation_start(editor, index).checked_sub(1) {
            Some(keyword) if editor.get_symbol(keyword) == "table" => {
                editor.replace_tokens(keyword..=keyword, format!("SELECT {list} FROM"))
            }
            _ => editor.replace_tokens(index..=editor.find_name_end(index), list),
        }
    }

    /// `index` is the first token of the name of the relation or the function.
    fn write_range(&mut self, index: usize, range: &BoundRange) {
        let catalog = self.text.catalog;
        let Some(relation) = catalog.find_relation_by_id(range.relation_id) else { return };
        let mut columns = catalog.list_columns(range.relation_id);
        let ordinality = (BoundRange::ORDINALITY_ID, "ordinality");
        columns.extend(find_bound_name(range, ordinality.0).map(|_| ordinality));
        let aliases = self.choose_column_aliases(range, &columns);

        let editor = &mut self.text.editor;
        let tokens = RangeTokens::find(editor, index, range.has_alias);
        let is_renamed =
            !tokens.is_call && editor.get_identifier(tokens.name) != Some(relation.get_name());
        let needs_subquery = self.has_star
            && !tokens.is_call
            && columns.iter().any(|&(id, _)| find_bound_name(range, id).is_none());
        let has_column_aliases = tokens.end != tokens.alias.unwrap_or(tokens.source_end);
        let fresh_alias = self
            .fresh_aliases
            .get(&range.relation_id)
            .filter(|_| !range.has_alias && !tokens.is_call);
        if !is_renamed
            && !needs_subquery
            && !has_column_aliases
            && aliases.is_empty()
            && fresh_alias.is_none()
        {
            editor.qualify_name(
                index,
                catalog.get_relation_name(relation).schema.filter(|_| !tokens.is_call),
            );
            return;
        }
        let range_name = fresh_alias
            .map(String::as_str)
            .or(editor.get_identifier(tokens.alias.unwrap_or(tokens.name)));
        let mut alias = quote_identifier(range_name.unwrap_or_default()).into_owned();
        let mut source = catalog.qualify_name(relation.get_id(), relation.get_name()).quote();
        if needs_subquery {
            source = format!("(SELECT {} FROM {source})", format_bound_columns(range, &columns));
        } else if !aliases.is_empty() {
            alias += &format!("({})", format_names(&aliases));
        }
        if is_renamed
            || needs_subquery
            || (!tokens.is_call && catalog.get_relation_name(relation).schema.is_some())
        {
            editor.replace_tokens(tokens.start..=tokens.source_end, source);
        }
        match tokens.alias {
            Some(alias_index) => editor.replace_tokens(alias_index..=tokens.end, alias),
            None => {
                editor.insert_after(tokens.source_end, &format!(" {alias}"));
                // A schema cannot qualify an alias.
                editor.remove_schema_qualifiers(tokens.name);
                self.has_added_alias = true;
            }
        }
    }

    /// Returns the shortest list of aliases that gives the current `columns` of `range` the names
    /// that the text knows, and the other columns names that it does not use.
    fn choose_column_aliases(
        &self,
        range: &BoundRange,
        columns: &[(ColumnId, &str)],
    ) -> Vec<String> {
        let is_unused = |name: &String| {
            !self.used_names.contains(name) && range.columns.iter().all(|(_, other)| other != name)
        };
        let choose_alias = |&(id, name): &(ColumnId, &str)| {
            let substitutes = (1..).map(|number| format!("column{id}_{number}"));
            let mut candidates = [name.to_owned()].into_iter().chain(substitutes);
            find_bound_name(range, id).cloned().or_else(|| candidates.find(is_unused))
        };
        let mut aliases: Vec<_> = columns.iter().filter_map(choose_alias).collect();
        let last_change = aliases.iter().zip(columns).rposition(|(alias, (_, name))| alias != name);
        aliases.truncate(last_change.map_or(0, |index| index + 1));
        aliases
    }
}

/// The token indexes of a `FROM` item: `source [[AS] alias [(columns)]]`.
struct RangeTokens {
    start: usize,
    /// The name of the relation or the function, after its schema.
    name: usize,
    is_call: bool,
    source_end: usize,
    alias: Option<usize>,
    end: usize,
}

impl RangeTokens {
    fn find(editor: &TokenEditor, index: usize, has_alias: bool) -> Self {
        let (start, name) = (find_relation_start(editor, index), editor.find_name_end(index));
        let call_end = editor.skip_list(name);
        let is_call = call_end != name;
        let source_end = match (editor.get_symbol(call_end + 1), editor.get_symbol(call_end + 2)) {
            ("with", "ordinality") => call_end + 2,
            ("*", _) => name + 1,
            (")", _) if start + 2 == index => name + 1,
            _ => call_end,
        };
        let alias = has_alias
            .then(|| source_end + 1 + usize::from(editor.get_symbol(source_end + 1) == "as"));
        let end = alias.map_or(source_end, |alias| editor.skip_list(alias));
        Self { start, name, is_call, source_end, alias, end }
    }
}

/// Returns the index of the `ONLY` of the relation whose name starts at `index`, or else `index`.
fn find_relation_start(editor: &TokenEditor, index: usize) -> usize {
    match [2, 1].map(|distance| editor.get_symbol(index.wrapping_sub(distance))) {
        ["only", "("] => index - 2,
        [_, "only"] => index - 1,
        _ => index,
    }
}

fn find_bound_name(range: &BoundRange, id: ColumnId) -> Option<&String> {
    let index = range.columns.binary_search_by_key(&id, |&(bound_id, _)| bound_id).ok()?;
    Some(&range.columns[index].1)
}

/// Returns a select list that turns the current `columns` into those of `range`.
fn format_bound_columns(range: &BoundRange, columns: &[(ColumnId, &str)]) -> String {
    let outputs = columns.iter().filter_map(|&(id, name)| {
        let alias = quote_identifier(find_bound_name(range, id)?);
        Some(format!("{} AS {alias}", quote_identifier(name)))
    });
    outputs.collect::<Vec<_>>().join(", ")
}

fn format_names(names: &[String]) -> String {
    names.iter().map(|name| quote_identifier(name)).collect::<Vec<_>>().join(", ")
}

fn format_join_condition(column_names: &[String]) -> String {
    match column_names {
        [] => " ON true".to_owned(),
        _ => format!(" USING ({})", format_names(column_names)),
    }
}
