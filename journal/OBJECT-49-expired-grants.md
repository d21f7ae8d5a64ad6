# OBJECT-49: a gateway whose clock was behind accepted expired grants

- **Found by** an independent tester of clients. At a gateway 2 hours behind, an expired SigV2 URL read an object, and expired forms overwrote it.
- **Cause:** URLs, forms and temporary credentials expired by the local clock.
- **Fix:** they expire by the later of the local and the cluster time. New credentials still count from the local clock, which the request's signature confirms to 15 minutes.
- **Test:** `TestGrantsExpireAtAGatewayWithASlowClock`, and the tester's script.
- **Cost:** grants expire early while most key nodes' clocks are ahead. A gateway that has not learned the cluster time uses its own, as before.
