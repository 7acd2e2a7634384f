//! Schema objects, physical layouts, statistics and their stored format.
