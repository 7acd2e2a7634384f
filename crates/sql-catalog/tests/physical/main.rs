mod database;
mod released_files;
mod schema_changes;
