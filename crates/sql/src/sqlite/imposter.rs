//! [Imposter tables](https://www.sqlite.org/imposter.html), which give SQL access to the entries of
//! an index.

use std::ffi::c_int;

use rusqlite::ffi;

use super::SqlConnection;

impl SqlConnection {
    /// Runs `statement`, a `CREATE TABLE ... WITHOUT ROWID`, so that it describes the existing B-tree
    /// at `root_page`. Only this connection knows the table, until it next reads its schema.
    pub(crate) fn create_imposter(
        &self,
        root_page: c_int,
        statement: &str,
    ) -> rusqlite::Result<()> {
        // SAFETY: The handle is open, and the arguments have the types that this operation reads.
        let set_mode = |is_enabled: c_int, root_page: c_int| unsafe {
            let (operation, schema) = (ffi::SQLITE_TESTCTRL_IMPOSTER, c"main".as_ptr());
            ffi::sqlite3_test_control(operation, self.get_handle(), schema, is_enabled, root_page);
        };
        set_mode(1, root_page);
        let result = self.sqlite.execute_batch(statement);
        set_mode(0, 0);
        result
    }
}
