//! Keeps the log's last [`FlushProof`] in shared memory. That outlives the process, and is in no
//! copy or snapshot of the data directory. A reboot or a missing `/dev/shm` only leaves no proof.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use celldb_protocol::encoding::{decode_sealed, encode_sealed};
use celldb_protocol::{CellIncarnation, NodeId};
use celldb_replication::FlushProof;
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

const DIRECTORY: &str = "/dev/shm";
const NAME_PREFIX: &str = "celldb-flush-";
const FORMAT_VERSION: u8 = 2;
/// A file that no process has locked is removed this long after its last write.
const RETENTION: Duration = Duration::from_secs(600);

/// The content is a `u32` length and that many bytes of a sealed `directory_hash` and proof.
pub(crate) struct ProofFile {
    file: Option<File>,
    /// Of the path of the data directory. A proof says nothing about a copy at another path.
    directory_hash: u64,
}

impl ProofFile {
    /// Returns the file of `node`, and the proof of its previous process.
    pub fn open(
        incarnation: CellIncarnation,
        node: NodeId,
        data_dir: &Path,
    ) -> (Self, Option<FlushProof>) {
        let directory = Path::new(DIRECTORY);
        let result = lock_file(&directory.join(format!("{NAME_PREFIX}{incarnation}-{node}")), true);
        let mut file = result
            .inspect_err(|error| tracing::info!(%error, "cannot keep a flush proof in {DIRECTORY}"))
            .ok();
        remove_expired_files(directory);
        let path = data_dir.canonicalize().unwrap_or_else(|_| data_dir.to_owned());
        let directory_hash = xxh3_64(path.as_os_str().as_bytes());
        let content =
            file.as_mut().and_then(read_proof).filter(|(hash, _)| *hash == directory_hash);
        (Self { file, directory_hash }, content.map(|(_, proof)| proof))
    }

    /// Fails only if an outdated proof may remain.
    pub fn store_proof(&mut self, proof: &FlushProof) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let sealed = encode_sealed(FORMAT_VERSION, &(self.directory_hash, proof));
        let content = [&(sealed.len() as u32).to_le_bytes()[..], &sealed].concat();
        file.write_all_at(&content, 0).or_else(|_| file.set_len(0))
    }
}

/// Other users can create files and links in the directory.
fn lock_file(path: &Path, may_create: bool) -> io::Result<File> {
    let file = (File::options().read(true).write(true).create(may_create).mode(0o600))
        .custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed())
        .open(path)?;
    let metadata = file.metadata()?;
    if metadata.uid() != rustix::process::geteuid().as_raw()
        || !metadata.is_file()
        || metadata.nlink() != 1
    {
        return Err(io::Error::other(format!("{} is no private file", path.display())));
    }
    file.try_lock()?;
    Ok(file)
}

fn read_proof(file: &mut File) -> Option<(u64, FlushProof)> {
    let mut content = Vec::new();
    file.read_to_end(&mut content).ok()?;
    let (length, rest) = content.split_first_chunk()?;
    decode_sealed(FORMAT_VERSION, rest.get(..u32::from_le_bytes(*length) as usize)?).ok()
}

/// No process removes its own file, since any signal may end it.
fn remove_expired_files(directory: &Path) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let get_age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if entry.file_name().as_bytes().starts_with(NAME_PREFIX.as_bytes())
            && get_age().is_some_and(|age| age > RETENTION)
            && let Ok(_lock) = lock_file(&entry.path(), false)
        {
            fs::remove_file(entry.path()).ok();
        }
    }
}
