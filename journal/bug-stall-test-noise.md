# Statements held the event loop for 10 ms, and their test measured the host

**Found by** CI, in `small_inputs_that_cause_much_work_yield`. The audit of the tests (a model) found that the test could not see a stall of a first execution, and accepted any error but XX000.

**Symptom.** `exp(5000.0 + g)` held the event loop for 10.8 ms in four attempts. Other statements took 5 to 45 ms in some runs.

**Causes and fixes.** Matching `perf` samples with long polls showed these:

| Cause | Longest poll before | Fix |
|---|---|---|
| After a cancellation, `count_steps` returned the error without a yield. Code that cannot fail, such as arithmetic and sorts, then ran to its end in one poll | 13 ms for `exp`, 45 ms for `GROUP BY` | It yields after an error too |
| Binding a node counted as one step, and passes over the tree as none | 8 ms | Eight steps, and one for each `get_operands` |
| Window frames, groups, the records of `json_to_recordset` and long arrays in results or failed calls were freed on the event loop | 5 to 9 ms | They are freed on another thread, and groups with yields. The records are now charged too |

The longest remaining polls take about 4.5 ms: copying the tree of 1,500 aggregates, and encoding a commit of 2 MB.

**The measurement.** Most noise was not stolen time but the first touch of a huge page, for which the host must provide memory: 5 to 9 ms of the thread's CPU time each, and up to 38 ms in one poll. A timer signal every 250 µs counts such a fault, or a pause of the machine, once. It also counts a long system call once, so CPU time is still checked:

- The ticks of an engine's first execution must be within 10 ms, on one of up to four engines with the same tables.
- The CPU time of some execution must be within 10 ms.
- No single execution may have 100 ms of ticks.
- A written statement must succeed or be cancelled. A generated call may also reject its arguments.

**Failed attempts.** One execution with a limit of 10 ms of ticks is not reliable: with 70 runnable threads on 32 cores, a poll that usually takes under 2 ms reached 8.3 ms in a run of 2,675 statements. An intermittent stall between 10 and 100 ms can therefore still pass. The machine has no hardware counters, and a count of steps cannot see code that counts none.

**Cost.** With the timer and three new tests, the suite took 103 s instead of 96 s, in one concurrent pair of runs.

**Test.** `work_that_ignores_its_cancellation_still_yields`, and the rest of `crates/engine/tests/large_inputs`. The suite failed with each of these: no steps in `numeric` arithmetic, 12 ms of computation in each engine's first execution only, and long system calls. It passed nine of nine runs at load averages of over 100.

**A later margin.** At a load average of 200, `string_agg(DISTINCT ...)` reached 10.6 ms. A row counted as one step, however many arguments its aggregate copied and hashed, and 4,096 rows took 8 to 9 ms. Sorted and general aggregates now count a step for each argument.
