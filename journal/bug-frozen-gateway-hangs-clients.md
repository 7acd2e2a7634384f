# Clients waited for a frozen gateway

**Found by** the independent tester of histories (a model).

**Cause.** The kernel of a stopped process acknowledges requests and probes, and libpq has no timeout on a response.

**Fix.** Another process must end the gateway. The shipped unit has `WatchdogSec=10` with `SIGKILL`, since a core dump would keep the sockets open. A thread notifies systemd while every event loop that serves clients runs. With a mock service manager that applies the unit's values, all five drivers left a frozen zone within 9.8 s. It has not been run under systemd itself.

**Rejected.** Watching the loops of log and compute nodes would kill a long recovery at every start, and would hide a stall from the quarantine. These nodes are killed only if the whole process is frozen.

A POSIX timer that sends `SIGKILL` needs no second process, and did end a stopped test process. But where nothing restarts the gateway, it would turn each pause into a lasting loss, and where something does, that can also kill it. An eBPF socket filter could drop a frozen gateway's packets and let it resume, but needs `CAP_BPF`; it was not built.

**Not covered.** Without a service manager, or if it is frozen too, nothing on that machine runs that could close the socket.

**Test.** The case `frozen and supervised` in `tests/drivers/check_timeouts.py`, and `reports_no_progress_while_one_event_loop_is_stalled` in `celldb-transport`.
