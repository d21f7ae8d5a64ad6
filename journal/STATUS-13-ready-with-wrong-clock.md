# STATUS-13: a gateway with a wrong clock stayed ready

- **Found by** an independent tester of clients. One of three gateways was 20 minutes behind and refused every signed header. HAProxy kept using it, so 9 of 30 users could not read.
- **Cause:** `/readyz` ignored the clock.
- **Fix:** a gateway fails `/readyz` if it is over 15 minutes from the cluster time, and the controller has said for 5 s that at least half of the running gateways are ready and have that time.
- **Tests:** `TestGatewayIsUnreadyOnlyIfItsOwnClockIsWrong`, `TestHalfOfTheGatewaysConfirmTheClusterTime`, `TestOnlyALastingClockOutlierIsConfirmed`, and the tester's script.
- **Cost:** one field in the controller's updates. A single gateway stays ready, as do all if most of them differ from the cluster time.
- **Rejected:** the offset alone. Wrong clocks on most key nodes would take every gateway out of service.
