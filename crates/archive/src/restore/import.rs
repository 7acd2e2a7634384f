//! Loads a rebuilt database into a new, empty one, through its owner.

use std::io;

use bytes::Bytes;
use celldb_config::RegionConfig;
use celldb_transport::{Network, PageImporter};

use super::{DatabaseImage, LiveDatabase};

/// Writes `image` to the staged database `target`. It passes the numbers of written and of all
/// pages to `report_progress`, and must run on a `LocalSet`.
pub async fn import_image(
    config: &RegionConfig,
    target: &LiveDatabase,
    image: &DatabaseImage,
    mut report_progress: impl FnMut(usize, usize),
) -> anyhow::Result<()> {
    let network = Network::connect(config, &target.cell)?;
    let mut importer = PageImporter::new(network, target.group, target.id);
    for first_page in (0..image.page_count).step_by(PageImporter::PAGES_PER_COMMIT) {
        let end = image.page_count.min(first_page + PageImporter::PAGES_PER_COMMIT as u32);
        let read_page = |number| Ok((number, Bytes::copy_from_slice(&image.read_page(number)?)));
        importer.commit_pages((first_page..end).map(read_page).collect::<io::Result<_>>()?).await?;
        report_progress(end as usize, image.page_count as usize);
    }
    Ok(())
}
