//! Loads a rebuilt database into a new, empty one, through its owner.

use std::io;

use anyhow::Context;
use bytes::Bytes;
use celldb_config::RegionConfig;
use celldb_protocol::PAGE_SIZE;
use celldb_protocol::map_service::MapChange;
use celldb_transport::PageImporter;

use crate::DatabaseImage;
use crate::cell_reader::CellReader;

/// Writes `image` to the new database `name` of the cell `cell_name`. It passes the numbers of
/// written and of all pages to `report_progress`, and must run on a `LocalSet`.
///
/// The first page is zero until the last commit, so an unfinished database refuses every statement
/// instead of showing a part of its rows.
pub async fn import_image(
    config: &RegionConfig,
    cell_name: &str,
    name: &str,
    image: &DatabaseImage,
    mut report_progress: impl FnMut(usize, usize),
) -> anyhow::Result<()> {
    if image.page_count == 0 {
        return Ok(());
    }
    let reader = CellReader::connect(config, cell_name)?;
    let map = reader.change_map(MapChange::ReadVersion).await?;
    let entry = map.databases.iter().find(|(_, entry)| entry.name == name);
    let (&database, entry) = entry.with_context(|| format!("database {name:?} does not exist"))?;
    let mut importer = PageImporter::new(reader.network.clone(), entry.group, database);

    for first_page in (0..image.page_count).step_by(PageImporter::PAGES_PER_COMMIT) {
        let end = image.page_count.min(first_page + PageImporter::PAGES_PER_COMMIT as u32);
        let read_page = |number| {
            let page = if number == 0 { [0; PAGE_SIZE] } else { image.read_page(number)? };
            Ok((number, Bytes::copy_from_slice(&page)))
        };
        importer.commit_pages((first_page..end).map(read_page).collect::<io::Result<_>>()?).await?;
        report_progress(end as usize, image.page_count as usize);
    }
    Ok(importer.commit_pages(vec![(0, Bytes::copy_from_slice(&image.read_page(0)?))]).await?)
}
