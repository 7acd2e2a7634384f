//! What remains of catalog versions 1 and 2, whose definitions had no [`Bindings`](crate::Bindings).

use celldb_sql_types::SqlResult;
use serde::{Deserialize, Serialize};

use super::{Catalog, ColumnId, Oid};

/// What a view used in versions 1 and 2. It is empty after the upgrade.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LegacyViewUsage {
    pub object_ids: Vec<Oid>,
    pub table_columns: Vec<(Oid, ColumnId)>,
    /// The last column of each table that the view can see.
    pub last_column_ids: Vec<(Oid, ColumnId)>,
}

/// What the condition of a trigger used in version 2. It is empty after the upgrade.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LegacyConditionUsage {
    pub column_ids: Vec<ColumnId>,
    pub object_ids: Vec<Oid>,
}

/// Gives bindings to all definitions of a catalog of version 1 or 2.
pub type DefinitionBinder = fn(&mut Catalog) -> SqlResult<()>;

impl Catalog {
    /// Returns whether definitions of version 1 or 2 are being bound, by the rules of their release.
    pub fn is_upgrading(&self) -> bool {
        self.is_upgrading
    }

    pub(crate) fn upgrade(&mut self, bind_definitions: DefinitionBinder) -> SqlResult<()> {
        self.is_upgrading = true;
        bind_definitions(self)?;
        // The upgrade is a function of the content that the hash stands for.
        (self.is_edited, self.is_upgrading) = (false, false);
        Ok(())
    }
}
