# Planning copied a large constant on the event loop

**Found by** CI: `long_statements_yield` measured 10.8 ms without a yield, against a limit of 10 ms, for an array literal of 150,000 elements. On free cores it took 9.5 ms.

**Cause.** A profile showed 6.5 ms of `Value::clone`. The planner cloned constants when it translated or copied an expression.

**Fix.** Both use `Value::copy`, which gives a large value to a worker. The statement then took under 4 ms in two runs.

**Test.** The same test, which catches the bug only on a slower machine.
