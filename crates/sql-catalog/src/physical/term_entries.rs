//! The entries of an inverted index.

use celldb_sql_types::{Context, Cost, SqlResult, Term, Value, run_with_cost};
use celldb_transaction::IndexSchema;

/// Returns the terms that only the old one of `rows` has, and those that only the new one has.
pub(super) fn list_changed_terms(
    index: &IndexSchema,
    rows: [Option<&[Value]>; 2],
    context: &dyn Context,
) -> SqlResult<[Vec<Term>; 2]> {
    if let [Some(old), Some(new)] = rows
        && (0..old.len()).all(|column_index| {
            !index.used_columns.contains(column_index) || old[column_index] == new[column_index]
        })
    {
        return Ok(Default::default());
    }
    let list_terms = |row: Option<&[Value]>| match row.zip(index.get_term_source()) {
        Some((row, source)) if index.includes_row(row, context)? => source.list_terms(row, context),
        _ => Ok(Vec::new()),
    };
    let (old_terms, new_terms) = (list_terms(rows[0])?, list_terms(rows[1])?);
    let subtract = |terms: &[Term], others: &[Term]| {
        let is_missing = |term: &Term| others.binary_search(term).is_err();
        run_with_cost(Cost::of_elements(terms.len()), || {
            terms.iter().copied().filter(is_missing).collect()
        })
    };
    Ok([subtract(&old_terms, &new_terms), subtract(&new_terms, &old_terms)])
}
