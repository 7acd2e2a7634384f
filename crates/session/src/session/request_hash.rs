//! Identifies a request across sessions, so that one which has crashed its owner does not run again.

use std::num::NonZeroU64;

use celldb_postgres_wire::list_frames;
use memchr::memchr;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Session;

/// Hashing does not yield, so only the length of the rest of a request counts.
const MAX_HASHED_BYTES: usize = 64 << 10;

impl Session {
    /// Returns the hash of the database, and of the statement texts and parameter values in `request`
    /// and in the earlier requests of its transaction. It is `None` if there is no statement.
    ///
    /// A repetition has the same hash whatever names its driver uses, and whether or not it has
    /// prepared the statements already.
    pub fn hash_request(&mut self, request: &[u8]) -> Option<NonZeroU64> {
        let is_continuation = self.block.has_statements();
        let seed = match is_continuation {
            true => xxh3_64_with_seed(&[], self.transaction_hash),
            false => self.attachment.database.get_id().0,
        };
        let mut hash = seed;
        let mut add_part = |part: &[u8]| {
            let prefix = &part[..part.len().min(MAX_HASHED_BYTES)];
            hash = xxh3_64_with_seed(prefix, hash ^ part.len() as u64);
        };
        let (mut parsed_name, mut has_execution, mut offset) = (None, false, 0);
        for frame in list_frames(request) {
            if offset > MAX_HASHED_BYTES {
                add_part(&(request.len() - offset).to_le_bytes());
                break;
            }
            offset += frame.get_encoded_length();
            has_execution |= matches!(frame.tag, b'Q' | b'B' | b'E');
            match frame.tag {
                b'Q' | b'd' => add_part(frame.body),
                b'P' => {
                    let (name, rest) = split_string(frame.body);
                    // The parameter types follow the text, and are left out as in a Bind.
                    add_part(split_string(rest).0);
                    parsed_name = Some(name);
                }
                b'B' => {
                    let (name, values) = split_string(split_string(frame.body).1);
                    if parsed_name.take() != Some(name)
                        && let Ok(name) = str::from_utf8(name)
                        && let Ok(statement) = self.statements.get_statement(name)
                    {
                        add_part(statement.text.as_bytes());
                    }
                    add_part(values);
                }
                _ => {}
            }
        }
        if has_execution {
            self.transaction_hash = hash;
        }
        NonZeroU64::new(hash).filter(|_| is_continuation || hash != seed)
    }
}

/// Splits `bytes` at the first NUL byte, if that is among the first [`MAX_HASHED_BYTES`].
fn split_string(bytes: &[u8]) -> (&[u8], &[u8]) {
    let index = memchr(0, &bytes[..bytes.len().min(MAX_HASHED_BYTES)]);
    index.map_or((bytes, &[]), |index| (&bytes[..index], &bytes[index + 1..]))
}
