//! B-trees in the stored page format: pages, records, cursors and the writer.
