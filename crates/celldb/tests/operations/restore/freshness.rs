//! A restore without a time has every acknowledged commit, or needs `--allow-stale`.

use super::mock_s3::{MockS3, Verdict};
use super::{add_entries, create_source, restore, wait_until_archived};

#[tokio::test]
async fn includes_commit_that_was_just_acknowledged() {
    let (region, _store) =
        MockS3::start_region(|settings| settings.archive_interval_ms = 3000).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    for entry_count in 1..=2 {
        add_entries(&client, 1).await;
        assert_eq!(restore(&region, "").await, Ok(entry_count));
    }
    add_entries(&client, 1).await;
    region.run("db delete shop").await.unwrap();
    assert_eq!(restore(&region, "").await, Ok(3));
}

#[tokio::test]
async fn needs_flag_while_archive_is_behind() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    store.set_rule(
        |operation| if operation.method == "PUT" { Verdict::Deny } else { Verdict::Serve },
    );
    add_entries(&client, 1).await;
    let error = restore(&region, "").await.unwrap_err();
    assert!(error.starts_with("error: the archive may lack commits since "), "{error}");
    assert!(error.ends_with("; --allow-stale restores that state\n"), "{error}");
    assert_eq!(restore(&region, "--allow-stale").await, Ok(0));
}
