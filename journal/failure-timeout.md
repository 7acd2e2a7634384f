# The failure timeout

Detection is most of the failover stall: about 600 ms of 700. A shorter timeout shortens the stall, and risks takeovers from nodes that are only slow.

`celldb demo --databases 4000 --rate 40000 --history 30 --duration 15 --failure-timeout-ms MS`, alternately, on a 32-core virtual machine whose host was contended during the third pair:

| `failure_timeout_ms` | Stall, s | At the dark gateways, s | Spurious takeovers |
|---|---|---|---|
| 600 | 0.70, 0.68, 0.76 | 3.31, 3.24, 3.51 | 0 |
| 300 | 0.36, 0.36, 1.06 | 3.23, 3.21, 3.38 | 0 |

The shorter timeout halves the stall on a quiet host. It did not improve the worst run, whose longest payment came seconds after the takeover, behind the backlog of the dark gateways' clients.

The default stays at 600 ms. It already meets the target of 1.5 s, and 54 s of load is too little evidence that 300 ms causes no spurious takeovers.
