# Two valid passwords for one user

## Problem

Rotation refused the old password at once, so every client had to change at the same moment. It also left the connections of a leaked password open, and a report needed the owner's password.

## Options

SCRAM sends the salt before the client proves anything, so a server cannot simply try two independent verifiers. Only the last option was built.

| Option | Assessment |
|---|---|
| Two user names that alternate | `current_user` and the owner in the catalogs would change with each rotation |
| Offer the two salts in turn, and let clients retry | Half of all logins would fail |
| The new password keeps the salt | Chosen. One proof is checked against both verifiers |

A password was an HMAC of its salt, so it now also depends on a number that counts rotations. A session records that number, and the cell map has the lowest one that is not revoked. Revocation is therefore state and no message: a gateway that was cut off, or that serves a forwarded session, ends the right connections when it gets the map. A list of revoked passwords would have grown with each rotation.

The read-only user is created on demand, because a second verifier would nearly double the map and the hashing time of `db create`. It is enforced where a session begins a transaction of the engine, not by a setting that a client could change.
