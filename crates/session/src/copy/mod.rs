//! The text, CSV and binary formats of `COPY`.

mod decoder;
mod encoder;
mod encoding;
mod fields;
mod options;

pub use decoder::CopyDecoder;
pub use encoder::CopyEncoder;
pub use options::CopyOptions;

/// The start of binary data. Flags and the length of a header extension follow it.
const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
/// The field count that ends binary data.
const BINARY_TRAILER: u16 = u16::MAX;
/// The line that ends text and CSV data.
const END_MARKER: &[u8] = b"\\.";

/// The letters that follow a backslash in the text format, and the bytes that they stand for.
const TEXT_ESCAPES: [(u8, u8); 6] =
    [(b'b', 8), (b'f', 12), (b'n', b'\n'), (b'r', b'\r'), (b't', b'\t'), (b'v', 11)];
