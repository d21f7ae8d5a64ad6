# KEY-15: a second fault during a replacement ended the controller's quorum

- **Found by** an independent tester of the known key service limits, who killed a follower just after the key group had promoted the new node.
- **Cause:** the controller's group copied the key group's membership afterwards, so for about 50 ms it had two voters while the key group had three.
- **Fix:** the controller plans its membership from the key service's members, and the key group promotes a replica only once it is a voter of the controller's group. A second loss before that leaves one of three members, which is the loss of a majority and needs `key-service recover`.
- **Test:** `TestControllerPromotesReplacementBeforeKeyGroup` in internal/keyservice.
- **Cost:** a new key replica votes only once the controller has a leader. The order applies from cluster version 4, because the controller of 0.4.0 waits for the key group.
