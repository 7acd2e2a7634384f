# A gateway with only failing paths kept its clients for over 10 s

**Found by** the simulator: seeds 5,000,271 and 5,003,237 of 4,000 with partial failures.

**Symptom.** A gateway in a gray zone changed between a slow direct path and lossy relays. Its client had no commit for 10 s, and was not sent to another gateway.

**Wrong guess.** The limit of 16 failure timeouts for a gray zone. Seed 5,000,271 also failed with 12, 11, 10 and 8.

**Cause.** Each new path delivered one pong before it fell silent, and each pong restarted the timeout. The held request is sent only after that pong, so its reply was lost with the path.

**Fix.** After a change of path, pongs count only from the first ping that follows the held requests. The link is ordered, so a path that delivers that pong could have delivered a reply.

The limit of 16 timeouts is 9.6 s, and left 0.4 s for the reconnection. It is now 12, which still outlasts five losses of one packet.

| 4,000 seeds from 5,000,000 | Over 10 s | Phases with a stall of 8-10 s |
|---|---|---|
| Before | 2 | 5 |
| The rule for new paths | 0 | 4 |
| With the limit of 12 too | 0 | 0 |

**Cost.** Direct clients of a gray zone leave after 7.2 s without coverage instead of 9.6 s. In 100 runs of 47 s each at 12% and at 20% packet loss, no session ended with either limit.

**Tests.** `single_pongs_of_changing_paths_do_not_keep_a_client_at_its_gateway` and `confirms_new_path_only_by_pong_to_ping_that_follows_its_first_pong`.
