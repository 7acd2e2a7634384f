//! The psql commands around a dump, which keep psql from running commands in the tenant's text.

use sha2::{Digest, Sha256};

/// Whether psql has `\restrict`, which the minor releases of August 2025 added.
const HAS_RESTRICT: &str = ":VERSION_NUM >= CASE :VERSION_NUM / 10000
        WHEN 13 THEN 130022 WHEN 14 THEN 140019 WHEN 15 THEN 150014 WHEN 16 THEN 160010
        ELSE 170006 END";

/// Returns the lines before and after `statements`. The key is their hash, so equal databases have
/// equal dumps, and no statement can contain the key. The variables are named after it, because psql
/// would also expand them in a statement.
pub fn format_restriction<'a>(statements: impl Iterator<Item = &'a String>) -> (String, String) {
    let hash = statements.fold(Sha256::new(), Digest::chain_update).finalize();
    let key: String = hash[..16].iter().map(|byte| format!("{byte:02x}")).collect();
    let start = format!(
        r"\set ON_ERROR_STOP on
SELECT CASE WHEN has_restrict THEN '\restrict {key}' ELSE '' END AS start_{key},
    CASE WHEN has_restrict THEN '\unrestrict {key}' ELSE '' END AS end_{key}
FROM (SELECT {HAS_RESTRICT}) AS psql (has_restrict) \gset
:start_{key}"
    );
    (start, format!(":end_{key}"))
}
