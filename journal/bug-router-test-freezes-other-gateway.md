# The router's test froze a gateway that its client did not use

**Found by** CI: `closes_connections_to_dark_gateway` timed out until "the router closes the connection".

**Cause**, from the logs. The gateway of the router's zone got its map 45 ms after another one, and the router probed
between the two. For the next 0.5 s it rightly preferred the other zone.

**Fix.** The test first waits until the router selects its own zone's gateway. Its assertions are unchanged. The race was not reproduced.
