//! The shared form of a `jsonb` value.

use std::ops::Deref;
use std::sync::Arc;

use super::Jsonb;
use crate::{Cost, drop_in_background};

/// A tree can have millions of nodes, and values are copied, measured and dropped in code that cannot
/// wait for a worker. For a document, none of those takes long.
#[derive(Clone, Debug)]
pub struct JsonbDocument(Arc<Content>);

#[derive(Debug)]
struct Content {
    root: Jsonb,
    cost: Cost,
    /// The size of `root`, if `cost` is high.
    large_size: Option<usize>,
}

impl JsonbDocument {
    pub(crate) fn get_cost(&self) -> Cost {
        self.0.cost
    }

    pub(crate) fn get_size(&self) -> usize {
        self.0.large_size.unwrap_or_else(|| self.0.root.get_size())
    }
}

impl From<Jsonb> for JsonbDocument {
    fn from(root: Jsonb) -> Self {
        let cost = Cost::of_json(&root);
        Self(Arc::new(Content { large_size: cost.is_high().then(|| root.get_size()), root, cost }))
    }
}

impl Deref for JsonbDocument {
    type Target = Jsonb;

    fn deref(&self) -> &Jsonb {
        &self.0.root
    }
}

impl Drop for Content {
    fn drop(&mut self) {
        if self.cost.is_high() {
            drop_in_background(std::mem::replace(&mut self.root, Jsonb::Null));
        }
    }
}
