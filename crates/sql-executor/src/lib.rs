//! Executes physical plans: operators, writes, PL/pgSQL and DDL.
