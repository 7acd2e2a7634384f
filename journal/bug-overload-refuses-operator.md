# An overload refused the commands that end it

**Found by** an independent tester (a model). While 300 connections of a tenant scanned a table, `celldb db connections` and `db disconnect` failed with 53000.

**Cause.** Their statements waited in the tenant's admission queue.

**Fix.** A request of an operator's session skips that queue. The application name that marks such a session is open to the tenant, so only one such request per database runs at a time. In the reproduction all 20 commands succeed, in 4-6 s each, because they still share the tenant's time slices.

**Rejected.** A retry in the command would rarely win: that tenant has far more refusals than admissions.

**Tests.** `one_request_of_an_operator_at_a_time_skips_the_queue` in `celldb-session`, and `tests/known_issues/platform/overload_refuses_operator_commands.py`.

## During a hold

On two busy cores, 2 of 20 commands still failed, each right after a postponed handoff. A request could not skip the queue during a hold, with which an overloaded node prepares a handoff, and afterwards it waited behind the tenant's. The end of a hold now admits it. `request_of_an_operator_skips_the_queue_after_a_hold` shows that.

Two requests of operators can also overlap, as when a slow login makes a command try a second gateway. `db connections` and `db disconnect` now repeat a refused statement for up to 30 s. Unlike before, the retry wins as soon as the other request has ended.
