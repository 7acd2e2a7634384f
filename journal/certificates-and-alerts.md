# Certificates and alerts

## Problem

The authority and all certificates expired in the same second, ten years after `certs create`, and nothing mentioned it beforehand. Renewed files were ignored until a restart. Separately, a full file system fired no alert, and every alert about a cell read a metric of control, which may be in the dark zone.

## Certificates

The options were compared on paper.

| Question | Choice | Rejected |
|---|---|---|
| When to reload | A thread compares the files every second | A signal is one more step to forget, and the docs promise that any signal may end a node. Reading at each handshake puts the disk on the event loop |
| What a renewal changes | Only the certificate, so each machine gets one atomic replacement | A new key makes two files that disagree during the copy. A node survives that too, by keeping the last usable pair |
| How to renew the authority | Sign it again with the same key and name, so old and new files verify each other | A new authority needs a period in which every node and client trusts both |
| Lifetimes | 30 years for the authority, 3 for a process | 90 days suit automatic distribution, which a region does not have |

An approaching expiry is not a node problem in `/health`: routers would then avoid every gateway at once, 90 days early.

Printed URLs get `sslmode=require`. `verify-full` would fail wherever the client lacks `ca.crt`, whose path the server cannot know.

## Alerts

The disk metric divides by the space at which writes are refused, not by the file system's size. On a small disk the reserve is up to a quarter, so a threshold on plain usage could fire after the refusals.

The first gateway of each zone exports the cell's metrics with the code of `celldb status`, so the two cannot disagree. Rules that derive a cell's state from per-node metrics would have been a second implementation of it. The alerts take the best view among the observers, because one that is cut off sees its cell as down.
