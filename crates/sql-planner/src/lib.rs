//! Turns logical plans into physical plans by rewrite rules and costs.
