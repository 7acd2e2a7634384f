//! Keeps the values of a prepared statement's enum literals when the statement loses its plan.
//!
//! The gateway saves only the text, in which a renamed label could mean another value. So the saved
//! text ends with a comment that holds the values. A node of an earlier release ignores it.

use std::sync::Arc;

use celldb_protocol::encoding;
use celldb_sql_catalog::Bindings;
use celldb_sql_executor::SchemaStamp;

const COMMENT_PREFIX: &str = "\n-- celldb enum values: ";

#[derive(PartialEq)]
pub struct EnumValues {
    /// See [`celldb_sql_executor::Plan::find_enum_bindings`].
    pub bindings: Arc<Bindings>,
    /// The values apply to the catalogs that match this.
    pub stamp: SchemaStamp,
    comment: String,
}

impl EnumValues {
    pub fn new(bindings: Arc<Bindings>, stamp: SchemaStamp) -> Self {
        let bytes = encoding::encode(&(&*bindings, &stamp.object_ids, stamp.hash));
        let digits = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        Self { bindings, stamp, comment: format!("{COMMENT_PREFIX}{digits}") }
    }

    pub fn get_comment(&self) -> &str {
        &self.comment
    }

    /// Returns the text of the statement, and the values in the comment that may follow it.
    pub fn split_saved_text(saved_text: &str) -> (&str, Option<Self>) {
        let decode = || {
            let (text, digits) = saved_text.rsplit_once(COMMENT_PREFIX)?;
            let decode_byte = |index| u8::from_str_radix(digits.get(index..index + 2)?, 16).ok();
            let bytes: Vec<_> =
                (0..digits.len()).step_by(2).map(decode_byte).collect::<Option<_>>()?;
            let (Bindings { literals, types, .. }, object_ids, hash) =
                encoding::decode(&bytes).ok()?;
            let bindings = Bindings { literals, types, ..Bindings::default() };
            Some((text, Some(Self::new(Arc::new(bindings), SchemaStamp { object_ids, hash }))))
        };
        decode().unwrap_or((saved_text, None))
    }
}
