//! Binds syntax trees to logical plans, with PostgreSQL's names, types and errors.
