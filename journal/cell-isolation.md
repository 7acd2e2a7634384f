# Does one cell's fault raise another cell's p99?

## Problem

The promise is a rise of at most 10%. On one machine, five pairs of 3 s runs gave ratios from 0.80 to 1.21 without any fault, and 1.33 in a reconnect storm. That neither establishes the promise nor finds a cause.

## The method, fixed before the first full run

- Each cell has its own machines and its own load generator's machine. Three routers serve both cells. All of cell A's abuse enters through the routers' shared ports.
- Cell B runs one continuous sale directly and another through the routers.
- A run has 20 rounds. A round has each of the five faults and a control without a fault, in random order. Each is 5 s of baseline, 5 s of fault and 5 s of recovery. The recovery is not measured, so that it does not raise the next baseline.
- A phase's p99 is the higher of pipelined payments and look-ups. **The statistic is the median p99 of a fault's 20 phases, divided by that of the run's 120 baselines.** Its 95% confidence interval is a percentile bootstrap over whole rounds.
- **The promise is established for a fault and a path if the interval's upper bound is at most 1.10.**
- The ratio of the pooled p99s is reported beside it, because a median would hide a rise in a minority of the phases.
- There are two runs, and both are reported. A pilot of one round came first. It changed the machines and the rate, and the divisor, which had been a fault's own 20 baselines.

## The method of the second run, fixed before it

It has 25 rounds, and the routers limit each cell's traffic. **The statistic is the geometric mean, over the rounds, of a fault phase's p99 divided by the geometric mean of the baselines before and after it,** with the same bootstrap and the same bound of 1.10. The first run's statistics are reported beside it.
