//! How the index methods other than B-trees are implemented.

use celldb_sql_parser::ast::{Deferral, IndexMethod};
use celldb_sql_types::{TermClass, Type};
use serde::{Deserialize, Serialize};

use super::{Index, IndexKey};

/// What an exclusion constraint has in addition to its index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exclusion {
    /// In their declared order.
    pub elements: Vec<ExclusionElement>,
    pub deferral: Deferral,
    /// It implements a deferrable primary key or unique constraint.
    pub is_key: bool,
}

/// One element of an exclusion constraint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExclusionElement {
    /// The index has the keys with `=` first, whatever their declared order.
    pub key_index: usize,
    pub operator: String,
}

impl Index {
    /// Returns whether the index has an entry for each term of a row.
    pub fn is_inverted(&self) -> bool {
        self.options.method == IndexMethod::Gin
            || self.options.method == IndexMethod::Gist
                && self.keys.iter().any(IndexKey::has_trigram_class)
    }

    /// Returns whether the index has a B-tree with one entry for each row, in the order of the keys.
    pub fn is_ordered(&self) -> bool {
        self.is_built() && !self.is_inverted()
    }

    /// Returns the elements in their declared order, or none unless this is an exclusion constraint.
    pub fn get_exclusion_elements(&self) -> &[ExclusionElement] {
        self.find_exclusion().map_or(&[], |exclusion| &exclusion.elements)
    }

    pub fn find_exclusion(&self) -> Option<&Exclusion> {
        self.constraint.as_ref()?.exclusion.as_ref()
    }

    pub fn is_deferrable_key(&self) -> bool {
        self.find_exclusion().is_some_and(|exclusion| exclusion.is_key)
    }

    /// Returns whether the constraint was declared with `EXCLUDE`.
    pub fn is_declared_exclusion(&self) -> bool {
        self.is_exclusion() && !self.is_deferrable_key()
    }

    pub fn get_deferral(&self) -> Deferral {
        self.find_exclusion().map_or(Deferral::NotDeferrable, |exclusion| exclusion.deferral)
    }

    pub fn is_exclusion(&self) -> bool {
        !self.get_exclusion_elements().is_empty()
    }

    /// Returns whether the index rejects some rows because of others.
    pub fn restricts_rows(&self) -> bool {
        self.is_unique || self.is_exclusion()
    }

    /// Returns the keys in their declared order.
    pub fn list_declared_keys(&self) -> Vec<&IndexKey> {
        match self.get_exclusion_elements() {
            [] => self.keys.iter().collect(),
            elements => elements.iter().map(|element| &self.keys[element.key_index]).collect(),
        }
    }
}

impl IndexKey {
    pub fn has_trigram_class(&self) -> bool {
        matches!(self.operator_class.as_deref(), Some("gin_trgm_ops" | "gist_trgm_ops"))
    }

    /// Applies to a key of an inverted index, whose values have `data_type`.
    pub fn get_term_class(&self, data_type: Type) -> TermClass {
        match (data_type, self.operator_class.as_deref()) {
            _ if self.has_trigram_class() => TermClass::Trigrams,
            (Type::Jsonb, Some("jsonb_path_ops")) => TermClass::JsonPaths,
            (Type::Jsonb, _) => TermClass::JsonPathsAndKeys,
            (Type::Array(_), _) => TermClass::Elements,
            _ => TermClass::WholeValue,
        }
    }
}
