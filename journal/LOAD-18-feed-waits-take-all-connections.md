# LOAD-18: one user's waiting feeds took every connection

- **Found by** an independent tester of the guards. With 1,536 waits of one user, an erasure request got no answer in 60 s.
- **Cause:** a waiting request had no owner and no limit, and was neither idle nor slow, so nothing freed its connection.
- **Fix:** waits get three quarters of the connections. A user gets at most 256, and fewer than remain free. The excess gets `SlowDown`, which leaves an idle connection that the server can close.
- **Rejected:** answering the excess with an empty page makes devices ask again at once.
- **Test:** `TestWaitingFeedsLeaveConnectionsForOtherUsersAndRequests` in internal/gateway/s3api, and the tester's script.
- **Cost:** a gateway holds 24,576 waits instead of 32,768. The shipped HAProxy likewise refuses waits beyond 6,000. Its first rule counted idle connections too, as an independent tester of the fix found (`TestHAProxyRefusesWaitingFeedsBeforeItsConnectionsRunOut`).
