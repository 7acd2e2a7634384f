//! Listings of a directory archive.
//!
//! The listings of `object_store` omit a file whose `stat` fails, which can hide the newest head,
//! and the temporary files of uploads, which a killed process leaves behind.

use std::fs::{self, Metadata};
use std::io;
use std::path::{Path, PathBuf};

use jiff::Timestamp;
use tokio::task::spawn_blocking;

use super::{ListedObject, StoreError, StoreResult};

/// An upload writes `KEY#NUMBER`, and then renames or links it to `KEY`.
const UPLOAD_SEPARATOR: char = '#';

/// Returns the files below `directory` whose keys satisfy `is_selected`, in any order.
pub(super) async fn list_files(
    directory: PathBuf,
    is_selected: impl Fn(&str) -> bool + Send + 'static,
) -> StoreResult<Vec<ListedObject>> {
    run_blocking(directory, move |directory| {
        let (mut files, mut prefixes) = (Vec::new(), vec![String::new()]);
        while let Some(prefix) = prefixes.pop() {
            for (name, is_directory) in read_directory(&directory.join(&prefix))? {
                let key = format!("{prefix}{name}");
                if is_directory {
                    prefixes.push(key + "/");
                } else if is_selected(&key)
                    && let Some(metadata) = find_metadata(&directory.join(&key))?
                {
                    let time = Timestamp::try_from(metadata.modified()?).unwrap_or_default();
                    files.push(ListedObject { key, time });
                }
            }
        }
        Ok(files)
    })
    .await
}

pub(super) async fn list_subdirectories(directory: PathBuf) -> StoreResult<Vec<String>> {
    let entries = run_blocking(directory, read_directory).await?.into_iter();
    Ok(entries.filter_map(|(name, is_directory)| is_directory.then_some(name)).collect())
}

pub(super) async fn has_file(path: PathBuf) -> StoreResult<bool> {
    Ok(run_blocking(path, find_metadata).await?.is_some())
}

pub(super) fn is_upload(key: &str) -> bool {
    key.contains(UPLOAD_SEPARATOR)
}

/// Deletes the temporary files below `directory` that were last written before `max_time`.
pub(super) async fn delete_uploads(directory: PathBuf, max_time: Timestamp) -> StoreResult {
    for upload in list_files(directory.clone(), is_upload).await? {
        if upload.time < max_time {
            let delete_file = |path: &Path| ignore_not_found(fs::remove_file(path));
            run_blocking(directory.join(upload.key), delete_file).await?;
        }
    }
    Ok(())
}

/// Returns the name of each entry, and whether it is a directory or a link to one.
fn read_directory(directory: &Path) -> io::Result<Vec<(String, bool)>> {
    let mut entries = Vec::new();
    for entry in ignore_not_found(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        let is_directory = match ignore_not_found(entry.file_type())? {
            Some(file_type) if file_type.is_symlink() => {
                find_metadata(&entry.path())?.is_some_and(|metadata| metadata.is_dir())
            }
            file_type => file_type.is_some_and(|file_type| file_type.is_dir()),
        };
        entries.extend(entry.file_name().into_string().map(|name| (name, is_directory)));
    }
    Ok(entries)
}

fn find_metadata(path: &Path) -> io::Result<Option<Metadata>> {
    ignore_not_found(fs::metadata(path))
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

async fn run_blocking<T: Send + 'static>(
    path: PathBuf,
    operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> StoreResult<T> {
    let task = spawn_blocking(move || {
        operation(&path).map_err(|error| format!("cannot access {}: {error}", path.display()))
    });
    task.await.unwrap_or_else(|error| Err(error.to_string())).map_err(StoreError::Unavailable)
}
