# Streams ended without need, and ignored a cancellation

**Found by** independent testers (models) of connectors and of clients.

| Symptom | Cause | Fix |
|---|---|---|
| After a publication was renamed, the next takeover gave 42704. With a new publication of the old name, the stream silently followed only that | The new owner resolved the names again | The session's state has the ids, in a setting, which an owner of the previous release just passes on |
| Confirming the end of the feed plus one gave 55000 | The protocol describes a position as the last byte plus one, and the check took it for one of a lost history | A position that is unknown means the one before it, if that is known. No transaction with a change is that short, so a lost one is still refused |
| `pg_cancel_backend` returned true, and the stream continued | A stream is idle between two polls, and an idle session ignores a cancellation | It keeps one, as `COPY FROM` does, and the next poll gives 57014 |

**Test.** `check_end_of_stream` in `tests/drivers/check_change_feed.py`.
