# An HTTP API on a control process without state

Sign-up code needed the control secret, from which every password is derived. It needs a narrower credential that can be revoked, and a creation that it can repeat after a timeout. Both are state, and control has none.

## Where the state lives

| Option | For | Against |
|---|---|---|
| Token hashes in the configuration | No dependency | A revocation is a file edit on every machine that may run control. No place for idempotency keys |
| The cell maps | Replicated already | Every node fetches the whole map after each change, so each request would cost a cell-wide update, and the serving path would carry the API's data |
| Signed tokens with an expiry | No look-up | No revocation |
| **A database of the region** | Quorum writes, backups and SQL exist already | The API is down with that one cell |

The first three were rejected by reasoning, and not built. A row holds an HMAC of the token and its permissions under the control secret. A plain hash would let whoever can write that database issue tokens.

## Idempotency without a common transaction

A change of a cell map and the row that records it cannot commit together. Treating "the name exists" as success is wrong: two customers who choose one name would both get its URL. The cell and the database's id do not survive a move. The password does, and a staged database has its password before it is published. So the row first gets a keyed digest of the password, and a repeated request compares that with the database's. Rotation and deletion use the same comparison. No password is stored.

A creation with a key therefore needs two changes of the map, of which the second is not batched. With 16 clients and 2,000 databases, on a development build and a shared machine, one run each:

| Request | Per second | Median |
|---|---|---|
| Creation without a key | 173 | 71 ms |
| Creation with a key | 67 | 213 ms |
| Copy of a small template, 8 clients | 1.7 | 4.9 s |

Bulk creation stays with `celldb db create`. A copy waits for the next round of the archiver, which is nearly all of its time. Copying pages from the log nodes, as a move does, would remove that wait and the need for an archive; it is not built.

## What failed

A clone of a database that had just been copied failed with "no base yet". The restore waited for the archiver to notice a new database, but not for its first base. One loop now covers both.
