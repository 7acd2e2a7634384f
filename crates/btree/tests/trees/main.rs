mod cold_reads;
mod damaged_pages;
mod database;
mod estimates;
mod sqlite_equivalence;
