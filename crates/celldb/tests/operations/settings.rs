//! The settings of a database in its copies.

use crate::harness::{TestRegion, connect, wait_until};
use crate::restore::enable_archive;

#[tokio::test]
async fn settings_survive_a_restore_and_a_move() {
    let region = TestRegion::start_with(2, enable_archive).await;
    let client = connect(&region.create_database("--cell cell1 shop").await).await.unwrap();
    let statements = "ALTER DATABASE shop SET timezone = 'Asia/Tokyo';
        ALTER DATABASE shop SET celldb.case_mapping = unicode";
    client.batch_execute(statements).await.unwrap();
    // The newest archived state may precede the settings.
    wait_until("a restored copy has settings", async || {
        let Ok(url) = region.run("db restore --cell cell2 shop copy").await else { return false };
        let copy = connect(url.trim_end()).await.unwrap();
        let is_empty = copy.query("TABLE pg_db_role_setting", &[]).await.unwrap().is_empty();
        if is_empty {
            region.run("db delete copy").await.unwrap();
        }
        !is_empty
    })
    .await;
    let url = region.run("db move --cell cell1 copy").await.unwrap();
    let query = "SELECT current_setting('timezone') || lower(' É')";
    let row = connect(url.trim_end()).await.unwrap().query_one(query, &[]).await.unwrap();
    assert_eq!(row.get::<_, &str>(0), "Asia/Tokyo é");
}
