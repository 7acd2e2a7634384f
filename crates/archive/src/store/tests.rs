use std::fs;
use std::os::unix::fs::symlink;

use super::*;

#[test]
fn distinguishes_damage_from_later_format() {
    let decode = |bytes: &[u8]| decode_object::<u32>("a/b".into(), bytes);
    assert_eq!(decode(&encode_sealed(1, &7_u32)).unwrap(), 7);
    for version in 2..=FORMAT_VERSION {
        assert_eq!(decode(&encode_sealed(version, &("a/b", 7_u32))).unwrap(), 7);
        assert_eq!(
            decode(&encode_sealed(version, &("c/b", 7_u32))).unwrap_err().to_string(),
            "cannot read archive object a/b: it is a copy of c/b"
        );
    }
    assert!(decode(b"text that no release wrote").unwrap_err().is_damage());
    assert!(decode(b"").unwrap_err().is_damage());
    assert!(matches!(decode(&encode_sealed(5, &7_u32)), Err(StoreError::UnknownVersion(_, 5))));
}

async fn create_store() -> (tempfile::TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(&ArchiveLocation::Directory(directory.path().into())).unwrap();
    store.write_object("heads/1", &()).await.unwrap();
    (directory, store)
}

#[tokio::test]
async fn fails_listing_for_file_whose_stat_fails() {
    let (directory, store) = create_store().await;
    // A link to itself gives ELOOP, where a file server would give EIO.
    symlink("2", directory.path().join("heads/2")).unwrap();
    let heads = store.open_directory("heads");
    assert!(heads.list_objects().await.is_err() && heads.list_directories().await.is_err());
    assert!(!heads.read_object::<()>("2").await.unwrap_err().is_damage());
}

#[tokio::test]
async fn hides_and_deletes_interrupted_upload() {
    let (directory, store) = create_store().await;
    let path = directory.path().join("heads/2#1");
    fs::write(&path, "part of an object").unwrap();
    store.delete_interrupted_uploads(Timestamp::UNIX_EPOCH).await.unwrap();
    assert!(path.exists());
    assert_eq!(store.list_objects().await.unwrap().len(), 1);
    store.delete_interrupted_uploads(Timestamp::MAX).await.unwrap();
    assert!(!path.exists());
    assert_eq!(store.list_objects().await.unwrap()[0].key, "heads/1");
}

#[tokio::test]
async fn finds_no_defect_in_working_stores_and_leaves_no_probe() {
    let (_directory, directory_store) = create_store().await;
    for store in [directory_store, Store::open_in_memory()] {
        assert_eq!(store.find_defect("heads/probe").await.unwrap(), None);
        assert_eq!(store.find_object::<()>("heads/probe").await.unwrap(), None);
    }
}

#[test]
fn error_names_each_cause_once() {
    let source =
        anyhow::anyhow!("invalid peer certificate").context("error sending request").into();
    let error = StoreError::from(object_store::Error::Generic { store: "S3", source });
    assert_eq!(
        error.to_string(),
        "Generic S3 error: error sending request: invalid peer certificate"
    );
}
