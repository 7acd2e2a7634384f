//! The B-trees that store tables and indexes: layouts, row and key codecs, and statistics.
