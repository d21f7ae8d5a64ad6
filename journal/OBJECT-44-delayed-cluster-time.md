# OBJECT-44: a delayed reply set a gateway's time back

- **Found by** an independent tester of request histories. A gateway paused for 4 s with a reply of the controller unread, and then served an object that had expired.
- **Cause:** a reported time was dated by its receipt, however long the call had taken. The controller read the key service's time in the same way.
- **Fix:** a reply that took over 100 ms is ignored if its lag behind the previous reading is within its round trip.
- **Test:** `TestDelayedReplyDoesNotSetTheRemoteClockBack`, and the tester's script.
- **Cost:** a step back of the key nodes' clocks by less than such a round trip is noticed only with a faster reply.
