//! Damage to the data directory of a stopped node.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IteratorRandom;

/// The number of bits flipped in each file.
const FLIP_COUNT: usize = 3;

pub fn remove_directory(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let entry_target = target.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &entry_target)?;
        } else {
            fs::copy(entry.path(), entry_target)?;
        }
    }
    Ok(())
}

/// Flips bits in about half of the files. It picks non-zero bytes, because preallocated space is
/// mostly zeros that nothing reads.
pub fn corrupt_directory(directory: &Path, random: &mut impl Rng) -> io::Result<()> {
    for path in list_files(directory)? {
        if random.random() {
            continue;
        }
        let content = fs::read(&path)?;
        let file = fs::File::options().write(true).open(&path)?;
        let used_bytes = (0..).zip(content).filter(|(_, byte)| *byte != 0);
        for (offset, byte) in used_bytes.choose_multiple(random, FLIP_COUNT) {
            file.write_all_at(&[byte ^ (1 << random.random_range(0..8))], offset)?;
        }
    }
    Ok(())
}

/// Returns the files below `directory`, sorted.
fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { list_files(&path)? } else { vec![path] });
    }
    files.sort();
    Ok(files)
}
