//! Keeps a restore of the API's database from reviving the tokens that have been revoked since.

use celldb_archive::{RestoreRequest, RestoreTarget, import_image, rebuild_database};
use celldb_config::RegionConfig;
use celldb_control::StagingConflict;

use super::{convert_location, stage_copy};
use crate::api::API_DATABASE;
use crate::sql_client::connect_to_database;

/// Holds the last state of the API's database while its tokens are read. It is never published.
const STAGED_NAME: &str = "celldb_api-last-state";

/// Deletes each token of the database at `url`, which `request` has restored, unless the last state
/// of the API's database is known to have it too.
pub async fn delete_revoked_tokens(
    config: &RegionConfig,
    request: RestoreRequest,
    url: &str,
) -> anyhow::Result<()> {
    let signatures = read_last_signatures(config, request).await?;
    let statement = "DELETE FROM tokens WHERE signature <> ALL ($1) RETURNING name";
    for row in connect_to_database(config, url).await?.query(statement, &[&signatures]).await? {
        eprintln!("token {:?} is not restored", row.get::<_, &str>(0));
    }
    Ok(())
}

async fn read_last_signatures(
    config: &RegionConfig,
    request: RestoreRequest,
) -> anyhow::Result<Vec<String>> {
    let request = RestoreRequest {
        name: API_DATABASE.to_owned(),
        target: RestoreTarget::Latest,
        allows_stale_state: false,
        source_cell: None,
        live_database: None,
        ..request
    };
    let image = match rebuild_database(config, &request, |_, _| {}).await {
        Ok((image, ..)) => image,
        Err(error) => {
            eprintln!("warning: any token may have been revoked, because {error:#}");
            return Ok(Vec::new());
        }
    };
    let staged = stage_copy(config, None, STAGED_NAME, StagingConflict::Replace, &image).await?;
    let signatures = async {
        import_image(config, &convert_location(&staged.location), &image, |_, _| {}).await?;
        let client = connect_to_database(config, &staged.url).await?;
        let query = "SELECT ARRAY(SELECT signature FROM tokens)";
        Ok(client.query_one(query, &[]).await?.try_get(0)?)
    };
    let signatures = signatures.await;
    staged.discard(config).await.and(signatures)
}
