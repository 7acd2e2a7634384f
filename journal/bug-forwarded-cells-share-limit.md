# One cell's forwarded connections could lock out the old URLs of all others

**Found by** a developer (a model), in a search for what cells share without a bound.

**Cause.** A gateway had one limit for its forwarded connections. The growing pools of an overloaded cell could use all of it, and logins that led to other cells then got 53300.

**Fix.** A cell can always use its equal part of the limit. Dividing the limit instead would refuse connections that work today, when most forwards lead to one cell.

**Cost.** At worst, forwarded logins take half of a gateway's connections instead of a quarter.

**Test.** `bounds_forwarded_connections_and_closes_those_to_dark_gateway` in `crates/celldb/tests/operations/moves.rs`.
