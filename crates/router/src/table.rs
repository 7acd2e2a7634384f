//! The table from database names to cells, with files for each cell.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use celldb_config::write_private_file;
use celldb_protocol::encoding::{decode_sealed, encode_sealed};
use celldb_protocol::routing::{CellRoutes, RoutesVersion};
use celldb_sql_types::{SqlResult, sql_error};
use tokio::task::spawn_blocking;

const FORMAT_VERSION: u8 = 3;
/// The LSN offsets have a file of their own, so that earlier releases can still read the table.
const OFFSETS_EXTENSION: &str = "offsets";
const OFFSETS_FORMAT_VERSION: u8 = 1;

pub(crate) struct RoutingTable {
    /// In the order of the configuration's cells.
    cells: Vec<CellEntry>,
}

struct CellEntry {
    name: String,
    path: PathBuf,
    /// Has the default version until control has sent the cell's routes.
    routes: RefCell<CellRoutes>,
}

impl RoutingTable {
    /// Reads the files in `directory`. A damaged file is ignored, and control sends it again.
    pub fn load<'a>(directory: &Path, cell_names: impl Iterator<Item = &'a str>) -> Self {
        let load_cell = |name: &str| {
            let path = directory.join(format!("{name}.routes"));
            let mut routes = read_routes(&path).unwrap_or_else(|error| {
                tracing::warn!("ignoring {}: {error:#}", path.display());
                CellRoutes::default()
            });
            routes.lsn_offsets = read_lsn_offsets(&path).unwrap_or_default();
            CellEntry { name: name.to_owned(), path, routes: routes.into() }
        };
        Self { cells: cell_names.map(load_cell).collect() }
    }

    /// Returns the index of the cell that has the database `name`.
    pub fn find_cell(&self, name: &str) -> SqlResult<usize> {
        let list_routes = || self.cells.iter().map(|cell| cell.routes.borrow());
        let index = (list_routes().enumerate())
            .filter(|(_, routes)| routes.names.contains(name))
            .min_by_key(|(_, routes)| Reverse(routes.lsn_offsets.get(name).copied()))
            .map(|(index, _)| index)
            .or_else(|| list_routes().position(|routes| routes.moved_names.contains(name)));
        index.ok_or_else(|| {
            match self
                .cells
                .iter()
                .find(|cell| cell.routes.borrow().version == RoutesVersion::default())
            {
                Some(cell) => {
                    sql_error!(CANNOT_CONNECT_NOW, "the router has no routes for {} yet", cell.name)
                }
                None => sql_error!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist"),
            }
        })
    }

    pub fn get_version(&self, cell_name: &str) -> RoutesVersion {
        self.find_entry(cell_name).map(|cell| cell.routes.borrow().version).unwrap_or_default()
    }

    /// Stores `routes` durably and then uses them, unless they are older than the current ones.
    pub async fn update_routes(&self, cell_name: &str, routes: CellRoutes) -> anyhow::Result<()> {
        let cell =
            self.find_entry(cell_name).context("the router's configuration has no such cell")?;
        if routes.version.supersedes(self.get_version(cell_name)) {
            let path = cell.path.clone();
            let write = spawn_blocking(move || write_routes(&path, &routes).map(|()| routes));
            cell.routes.replace(write.await??);
        }
        Ok(())
    }

    fn find_entry(&self, cell_name: &str) -> Option<&CellEntry> {
        self.cells.iter().find(|cell| cell.name == cell_name)
    }
}

fn read_routes(path: &Path) -> anyhow::Result<CellRoutes> {
    let content = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(CellRoutes::default()),
        result => result?,
    };
    let ((map_version, names), moved_names) = match content.first() {
        Some(1) => (decode_sealed(1, &content)?, [].into()),
        Some(2) => decode_sealed(2, &content)?,
        _ => {
            let (version, names, moved_names) = decode_sealed(FORMAT_VERSION, &content)?;
            return Ok(CellRoutes { version, names, moved_names, ..CellRoutes::default() });
        }
    };
    let version = RoutesVersion { incarnation: None, map_version };
    Ok(CellRoutes { version, names, moved_names, ..CellRoutes::default() })
}

fn read_lsn_offsets(routes_path: &Path) -> Option<BTreeMap<String, u64>> {
    let content = fs::read(routes_path.with_extension(OFFSETS_EXTENSION)).ok()?;
    decode_sealed(OFFSETS_FORMAT_VERSION, &content).ok()
}

fn write_routes(path: &Path, routes: &CellRoutes) -> io::Result<()> {
    let CellRoutes { version, names, moved_names, lsn_offsets } = routes;
    if read_lsn_offsets(path).unwrap_or_default() != *lsn_offsets {
        let content = encode_sealed(OFFSETS_FORMAT_VERSION, lsn_offsets);
        write_private_file(&path.with_extension(OFFSETS_EXTENSION), &content)?;
    }
    write_private_file(path, &encode_sealed(FORMAT_VERSION, &(version, names, moved_names)))
}

#[cfg(test)]
mod tests {
    use celldb_protocol::CellIncarnation;

    use super::*;

    fn build_routes(map_version: u64, name: &str) -> CellRoutes {
        let version = RoutesVersion { incarnation: Some(CellIncarnation(1)), map_version };
        CellRoutes { version, names: [name.to_owned()].into(), ..CellRoutes::default() }
    }

    #[tokio::test]
    async fn reads_format_2_and_replaces_routes_of_other_incarnation() {
        // Release 0.1.0 wrote these bytes for version 4 of a map.
        let content = b"\x02\x91\x05\x1a\x9f\xf5\x15\xba\x46\x04\x02\x03dev\x04shop\x00";
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("cell1.routes"), content).unwrap();
        let table = RoutingTable::load(directory.path(), ["cell1"].into_iter());
        assert_eq!(table.find_cell("shop").ok(), Some(0));
        table.update_routes("cell1", build_routes(1, "bank")).await.unwrap();
        assert_eq!(["shop", "bank"].map(|name| table.find_cell(name).ok()), [None, Some(0)]);
    }

    #[tokio::test]
    async fn reads_format_1_and_prefers_new_cell_of_moved_database() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("cell2.routes"), encode_sealed(1, &(3_u64, vec!["shop"])))
            .unwrap();
        let table = RoutingTable::load(directory.path(), ["cell1", "cell2"].into_iter());
        let moved_names = ["shop".to_owned(), "bank".to_owned()].into();
        table
            .update_routes("cell1", CellRoutes { moved_names, ..build_routes(1, "first") })
            .await
            .unwrap();
        assert_eq!(["shop", "bank"].map(|name| table.find_cell(name).ok()), [Some(1), Some(0)]);
    }

    #[tokio::test]
    async fn prefers_latest_arrival_to_outdated_tables_across_restart() {
        let (directory, cells) = (tempfile::tempdir().unwrap(), ["cell1", "cell2", "cell3"]);
        let load_table = || RoutingTable::load(directory.path(), cells.into_iter());
        let table = load_table();
        for (cell, lsn_offset) in cells.into_iter().zip([None, Some(70), Some(40)]) {
            let lsn_offsets = lsn_offset.iter().map(|&offset| ("shop".into(), offset)).collect();
            let routes = CellRoutes { lsn_offsets, ..build_routes(1, "shop") };
            table.update_routes(cell, routes).await.unwrap();
        }
        assert_eq!([table, load_table()].map(|table| table.find_cell("shop").ok()), [Some(1); 2]);
    }

    #[tokio::test]
    async fn keeps_newest_routes_across_restart_and_ignores_damaged_file() {
        let directory = tempfile::tempdir().unwrap();
        let load = || RoutingTable::load(directory.path(), ["cell1", "cell2"].into_iter());
        let find = |name| load().find_cell(name).map_err(|error| error.message.clone());
        let table = load();
        table.update_routes("cell1", build_routes(1, "first")).await.unwrap();
        table.update_routes("cell2", build_routes(5, "second")).await.unwrap();
        table.update_routes("cell2", build_routes(4, "stale")).await.unwrap();
        assert_eq!((find("first"), find("second")), (Ok(0), Ok(1)));
        assert_eq!(find("stale"), Err(r#"database "stale" does not exist"#.to_owned()));

        let path = directory.path().join("cell2.routes");
        let mut content = fs::read(&path).unwrap();
        *content.last_mut().unwrap() ^= 1;
        fs::write(path, content).unwrap();
        assert_eq!(find("first"), Ok(0));
        assert_eq!(find("second"), Err("the router has no routes for cell2 yet".to_owned()));
    }
}
