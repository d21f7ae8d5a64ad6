# OBJECT-57: behind HAProxy, `migrate` did not notice a paused gateway

- **Found by** an independent tester of clients. A run took about 120 s, against 42 to 55 s with direct endpoints. It is the remainder of OBJECT-41.
- **Cause:** HAProxy sends the command's health checks to healthy gateways, and keeps the sessions of one that it marks down.
- **Fix:** the shipped configuration ends a request with the migration's header after 40 s without traffic. The command repeats it.
- **Test:** `TestHAProxyEndsAMigrationRequestAtAPausedGateway`, and the tester's script.
- **Cost:** behind HAProxy, a migration's listing must answer within 40 s instead of 2 minutes.
- **Rejected:** `on-marked-down shutdown-sessions`. A stopping gateway is marked down too, so each restart would fail its requests in flight.
