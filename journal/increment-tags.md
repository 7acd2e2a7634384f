# What can be won back at the output gate

## Problem

[Undoing two exemptions](bug-tags-bypass-output-gate.md) cost interactive transactions [21 to 27%](cost-of-safety-fixes.md). The tag of an increment waited for the row's previous commit, and each statement at `READ COMMITTED` for a round.

## The tag of an increment

The tag says only that the row exists and that the sum does not overflow. If that is true of every version of the row that a takeover could leave, the tag depends on no pending commit.

| Option | Result |
|---|---|
| Compute the increment on the durable version alone | Not built. The same reply may wait for a later commit, whose version of the row could overflow |
| Keep the least and the greatest value of each column | Not built. A generated column can fail between two values on which it succeeds |
| Compute it on each version that a pending update has replaced | Chosen. A database keeps up to 256 such versions of up to 1 KiB. With over 16 for one row, the tag waits as before |

`scripts/compare_transactions.py --duration 3`, alternately, on 8 cores of a virtual AMD EPYC machine whose other cores were overloaded. That about halves all rates.

| Commits/s | Before | After | Medians |
|---|---|---|---|
| `tpcb`, `SERIALIZABLE` | 1,568, 1,416, 1,469 | 1,939, 1,926, 1,772 | +31% |
| `tpcb`, `READ COMMITTED` | 1,549, 1,326, 1,533 | 1,623, 1,593, 1,517 | +4% |
| `hot_account`, `SERIALIZABLE` | 2,052, 1,850, 2,161 | 2,185, 2,131, 2,074 | +4% |
| `hot_account`, `READ COMMITTED` | 1,776, 1,765, 1,787 | 1,872, 1,738, 1,862 | +5% |

That recovers the loss at the default level. The other three differences are within the noise.

`increment_depends_on_pending_commits_unless_it_succeeds_on_each_version` fails without the change. The random comparison with a database that lacks the pending commits now includes increments that overflow.

## The rounds at `READ COMMITTED`

These stay. Each statement must see the newest commits, and only a round that is sent after its arrival, or a lease, proves that no other owner has acknowledged one. None of these options was built.

| Option | Why not |
|---|---|
| No round for a statement that uses only rows which its transaction has locked | A successor does not know those locks, and may have deleted the row |
| No round for an insert without a key or a reference | The successor may have dropped the table or revoked the privilege |
| One round for a transaction's statements within some time | That is a lease, which trusts clocks. `read_leases` offers it |
| Send the round before the statement runs | It hides only the statement's own time, and splits the rounds that a turn's requests now share. `send` was already [a quarter of the owner's time](interactive-transactions.md) |

What remains is to make a round cheaper for the owner's thread.
