//! The limits of the JSON values that functions build.

use super::Jsonb;
use crate::{SqlError, SqlResult, check_value_size};

/// Bounds the recursion of every operation, which runs on a small coroutine stack.
pub(super) const MAX_DEPTH: usize = 128;
/// These nodes take 256 MiB of memory.
const MAX_NODE_COUNT: usize = 1 << 23;

/// The total size of some trees.
#[derive(Default)]
pub(super) struct JsonbSize {
    node_count: usize,
    /// The bytes of strings, keys and long numbers.
    content_bytes: usize,
}

impl JsonbSize {
    /// Fails if `root` is too deep, or if the total becomes too large.
    pub fn add_tree(&mut self, root: &Jsonb) -> SqlResult<()> {
        self.add_node(root, 0)?;
        if self.node_count > MAX_NODE_COUNT {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a jsonb result can have at most {MAX_NODE_COUNT} nodes"
            ));
        }
        check_value_size(self.content_bytes)
    }

    fn add_node(&mut self, node: &Jsonb, depth: usize) -> SqlResult<()> {
        self.node_count += 1;
        match node {
            Jsonb::Null | Jsonb::Bool(_) => {}
            Jsonb::String(text) => self.content_bytes += text.len(),
            Jsonb::Number(number) => self.content_bytes += number.get_heap_size(),
            _ if depth == MAX_DEPTH => return Err(create_depth_error()),
            Jsonb::Array(elements) => {
                for element in elements {
                    self.add_node(element, depth + 1)?;
                }
            }
            Jsonb::Object(members) => {
                for (key, value) in members {
                    self.content_bytes += key.len();
                    self.add_node(value, depth + 1)?;
                }
            }
        }
        Ok(())
    }
}

/// Returns `text`, which is valid JSON, unless it is nested too deeply to be parsed.
pub(crate) fn check_text_depth(text: String) -> SqlResult<String> {
    if memchr::memchr2_iter(b'[', b'{', text.as_bytes()).nth(MAX_DEPTH).is_none() {
        return Ok(text);
    }
    let (mut bytes, mut depth, mut is_in_string) = (text.bytes(), 0usize, false);
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => drop(bytes.next()),
            (b'[' | b'{', false) if depth == MAX_DEPTH => return Err(create_depth_error()),
            (b'[' | b'{', false) => depth += 1,
            (b']' | b'}', false) => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    Ok(text)
}

pub(super) fn create_depth_error() -> SqlError {
    sql_error!(STATEMENT_TOO_COMPLEX, "JSON nesting exceeds the limit of {MAX_DEPTH} levels")
}
