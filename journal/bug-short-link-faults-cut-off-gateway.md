# Short faults of several links cut a gateway off

## Symptom

`every_client_learns_the_true_outcome_with_readers` failed at seed 9 with `FATAL 08007`, after a change of the output gate that only
shifted the schedule. An earlier experiment had been given up over a failure of the same test. With the gate unchanged, two of about
1,100 further seeds ended a session too. The simulated faults last 1.2 s at most, which must not end a session.

## Cause

A gateway gives up a group early once a peer has been better connected for 4 failure timeouts, in which it has tried each relay.
It kept one period for all compute nodes, and that period began at the gateway's start. A fault of the link to one node, followed by a
fault of the link to another, therefore added up, although neither relay had had its time.

## Fix

Each compute node has its own period, which begins with the first report. Seed 9 and 900 other seeds pass, including the five that had failed.
