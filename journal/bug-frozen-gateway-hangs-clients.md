# Clients waited for a frozen gateway

**Found by** the independent tester of histories (a model).

**Cause.** The kernel of a stopped process acknowledges requests and probes, and libpq has no timeout on a response.

**Fix.** Another process must end the gateway. The shipped unit has `WatchdogSec=10` with `SIGKILL`, since a core dump would keep the sockets open. A thread notifies systemd while every event loop that serves clients runs. With a mock service manager that applies the unit's values, all five drivers left a frozen zone within 9.8 s. It has not been run under systemd itself.

**Rejected.** Watching the loops of log and compute nodes would kill a long recovery at every start, and would hide a stall from the quarantine. These nodes are killed only if the whole process is frozen.

A POSIX timer that sends `SIGKILL` needs no second process, and did end a stopped test process. But where nothing restarts the gateway, it would turn each pause into a lasting loss, and where something does, that can also kill it. An eBPF socket filter could drop a frozen gateway's packets and let it resume, but needs `CAP_BPF`; it was not built.

**Open.** Without a service manager, or if it is frozen too, clients wait until the gateway resumes.

A second attempt found a way that needs neither privileges nor another process. A client's packets echo the TCP timestamps of the gateway's kernel, so a classic socket filter can drop those whose echo is past a deadline, which a running gateway keeps advancing. In a prototype with a deadline of 3 s, a socket with the printed URL's options ended after 8.2 s. Replacing one filter took 28-33 µs.

It was not adopted. Sessions must survive a pause of 20 s, which the independent history check tests, and P3 needs them ended after about 27 s. That leaves a refresh every 2 s or so: 30% of a core for 20,000 idle connections, and little margin on either side.

A third attempt gave the gateway a watchdog of its own, which need not kill it. A child process that is cloned with `CLONE_FILES` shares the sockets, and can reset the clients' connections with `connect(AF_UNSPEC)` once a shared counter stands still. In a prototype with a period of 2 s, the client of a stopped server got its reset after 3.5 s. When the whole process group was stopped, the client still hung after 15 s.

It was not adopted. A paused container or a frozen zone stops the child too, so it would pass `frozen_zone_hangs_clients.py` only because that script does not know the child's process id. A shared table also keeps the listener and the data directory's lock open after the gateway has died, until the child ends. Making `celldb dev` kill a paused gateway would change no deployment. The shipped unit has the watchdog already, and only the kernel is left when that is frozen too.

**Test.** The case `frozen and supervised` in `tests/drivers/check_timeouts.py`, and `reports_no_progress_while_one_event_loop_is_stalled` in `celldb-transport`.
