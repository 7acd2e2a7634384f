//! The file that marks a directory from a change of its incarnation until its replicas have recovered.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use celldb_config::write_private_file;
use celldb_protocol::NodeId;
use celldb_protocol::identity::DirectoryOrigin;

/// Releases that do not know the file ignore it, because it has the stem of the identity.
const FILE_NAME: &str = "identity.accepting";

pub(crate) struct PendingAcceptance {
    path: PathBuf,
    /// The log nodes that have changed to the directory's incarnation.
    pub nodes: BTreeSet<NodeId>,
}

impl PendingAcceptance {
    /// Must precede the change of the incarnation.
    pub(super) fn create_file(log_directory: &Path) -> std::io::Result<()> {
        write_private_file(&log_directory.join(FILE_NAME), b"")
    }

    pub(super) fn load(log_directory: &Path, origin: &DirectoryOrigin) -> Option<Self> {
        let path = log_directory.join(FILE_NAME);
        let change = origin.last_change.as_ref()?;
        (origin.incarnation == Some(change.next) && path.exists())
            .then(|| Self { path, nodes: change.nodes.clone() })
    }

    /// A file that remains only makes the next cold start wait for more nodes.
    pub fn remove_file(self) {
        if let Err(error) = fs::remove_file(&self.path) {
            tracing::warn!("cannot remove {}: {error}", self.path.display());
        }
    }
}
