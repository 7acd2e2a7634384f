# Usage counters and suspension

## The problem

`status` ranked databases by requests, so a tenant that filled a core with one report was missing from it. Operators had nothing to bill by, could not find a slow statement, and could stop a tenant only by deleting it.

## Where the counters live

| Option | For | Against | Built |
|---|---|---|---|
| In the database's pages | Survives takeovers and moves | A read-only tenant would write, and 4,000 databases would each commit once a minute | No |
| In the cell map | One place to read | Every node applies every change of the map | No |
| Prometheus series | Existing plumbing | 40,000 label values, on an endpoint without authentication | No |
| In the owner's memory, with increases in its log | Nothing on the commit path | A crash loses up to a minute. The views start again with each owner | Yes |

A lost minute is in the tenant's favour. Each database has its own turn within the minute, so a full cell writes no burst of lines.

## Statement texts

Statistics and the slow log would otherwise copy card numbers into memory that the read-only user can query, and into operators' logs. The tokenizer replaces every literal before a text is stored, and parameters are never recorded. Grouping by that text needs no hash of the syntax tree, but it tells `IN ($1)` from `IN ($1, $2)`, as PostgreSQL 15 does.

Tokenizing each statement again has a cost, so statistics are off until the extension is created, as in PostgreSQL.

## Suspension

A flag in the database's catalog could be cleared by its owner, and a rotated password would not return at the resumption. A quarantine already ends sessions, refuses connections, survives takeovers and needs no control. A suspension is therefore a quarantine with its own cause, which raises no alert.
