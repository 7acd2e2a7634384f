//! The term that lets only one control process at a time create databases.
//!
//! A cell accepts a creation only in the term that its map has, and terms only rise. A process
//! creates only while every map that it has shows its own claim. Those maps then hold all creations
//! of lower claims, and a higher claim sees this process's creation before it makes one of its own.

use std::cell::Cell;
use std::rc::Rc;

use anyhow::{bail, ensure};
use futures_util::future::join_all;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::cell::{CellHandle, MAP_TIMEOUT};

/// The low bits of a term count how often its process has fenced off its own requests to that cell.
const FENCE_BITS: u32 = 16;
/// The low bits of a claim tell apart processes that have counted from the same earlier claim.
const RANDOM_BITS: u32 = 24;

#[derive(Default)]
pub(super) struct TermClaim {
    /// The bits above [`FENCE_BITS`] of this process's terms, which are equal in all cells.
    claim: Cell<Option<u64>>,
    acquisition: Mutex<()>,
}

impl TermClaim {
    /// Returns once the maps of `cells` show this process's claim. That holds until the caller
    /// yields. It waits for the cells only if another process has made a claim meanwhile.
    pub async fn acquire_claim(&self, cells: &[Rc<CellHandle>]) -> anyhow::Result<()> {
        let raise_terms = async {
            let _guard = self.acquisition.lock().await;
            if self.find_unclaimed_cell(cells).is_none() {
                return;
            }
            let max_term = cells.iter().filter_map(|cell| cell.get_control_term()).max();
            let count = (max_term.unwrap_or(0) >> (FENCE_BITS + RANDOM_BITS)) + 1;
            let claim = count << RANDOM_BITS | rand::random_range(0..1 << RANDOM_BITS);
            self.claim.set(Some(claim));
            join_all(cells.iter().map(|cell| cell.raise_control_term(claim << FENCE_BITS))).await;
        };
        let is_late = timeout(MAP_TIMEOUT, raise_terms).await.is_err();
        let Some(cell) = self.find_unclaimed_cell(cells) else { return Ok(()) };
        let name = &cell.config.name;
        ensure!(!is_late, "cannot check that the names are unused, because {name} does not answer");
        bail!("another control process is using {name}; stop one of them")
    }

    fn find_unclaimed_cell<'a>(&self, cells: &'a [Rc<CellHandle>]) -> Option<&'a Rc<CellHandle>> {
        cells.iter().find(|cell| {
            cell.get_control_term().is_none_or(|term| Some(term >> FENCE_BITS) != self.claim.get())
        })
    }
}
