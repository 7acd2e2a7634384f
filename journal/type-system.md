# The type system

## Problem

SQLite has five storage classes and none of PostgreSQL's expression semantics. Every value must be stored so that SQLite's own B-trees and sorter order it as PostgreSQL does, and every operator must give PostgreSQL's digits and SQLSTATE. A payment touches `numeric` about ten times, out of a budget of 50 µs.

Times below are the best of 7 runs of a million operations, in a release build, on one core of a shared AMD EPYC machine.

## `numeric`

Real schemas use `numeric(40, 15)` and unconstrained `numeric`, which rules out a scaled `i64` and the 28-digit decimal crates.

| Arithmetic: parse two values, add, format | Time |
|---|---|
| `num-bigint` for every value, 7 digits, without any scale handling | 213 ns |
| `i128` with overflow into `num-bigint`, 7 digits (chosen) | 104 ns |
| The same, 44 digits | 1,219 ns |

The overflow lives in one integer type, `Coefficient`, so each decimal algorithm is written once.

| Collation: compare two stored values | Time |
|---|---|
| Parse both, then compare | 35 ns |
| Compare the text directly: sign, length of the integer part, bytes (chosen) | 8 ns |

An order-preserving BLOB would need no collation, but it cannot keep the display scale while 1.0 equals 1.00 in a unique index. It was not built.

## Other stored forms

- **Enums** are integer ranks with gaps of 2^24, so they sort natively and `ADD VALUE ... BEFORE` rewrites nothing. In memory an enum is its label, which lets the wire codecs work without a catalog.
- **Arrays** are text, because SQLite applies collations only to text. Each element names its type, so one collation serves all arrays.
- **NaN** is an empty BLOB, because SQLite turns a NaN REAL into NULL, and a BLOB sorts last as NaN must.

## Regular expressions

PostgreSQL takes the longest match and Rust's engine the first in pattern order. A backtracking engine would add look-around, and with it exponential time on a shared node. The linear engine runs twice instead, once with each rule, and a call whose two matches differ is refused.

## What the comparison with PostgreSQL found

The test draws arguments for every entry of the function table, so a new function is compared without a new test. The first large run had 1,901 differences among about 565,000 cases, most of them missing casts and overloads.

- **Wrong guess: the version does not matter.** The code first followed PostgreSQL 18, while the server reports 15. Against 15, 5,776 of about 275,000 cases differed. Most were syntax and functions that only 18 accepts, but `power(numeric, integer)` also has another scale. The code now follows 15.
- **Wrong guess: a list of missing function names is enough.** With it, `round(float8, int)` gave 0A000 instead of 42883, and 13% of the resolution cases were refusals. Missing overloads now take part in resolution, and 0.05% are refusals.
- **Wrong guess: SQLite's `max` works under a collation.** Of 3.330 and 3.33 it returns the first, and PostgreSQL the last. `min` and `max` of `numeric` are now our own unless the scale is fixed, which gives up the index shortcut for unconstrained columns.
- **PostgreSQL evaluates constants before any row.** The first random statements differed only in which error came first, for example a too long constant in row 2 before a duplicate key in row 1.
- Rust prints the float 1e23 as `1e23`. PostgreSQL prints `9.999999999999999e+22`, because it rejects a decimal that is exactly halfway between two floats.

The random statements avoid what SQL leaves open: expressions over several rows cannot fail, every `LIMIT` has a total order, and a value that is chosen among equal ones is normalized first.
