# OBJECT-34: the client stayed at a gateway with an expired certificate or a wrong clock

- **Found by** an independent tester of clients. With one such gateway of two, half of the clients failed every erasure request.
- **Cause:** the client took both errors for the cluster's answer, and so also preferred that gateway from then on.
- **Fix:** it skips such an endpoint. It returns the error at once only if every endpoint gives one, and reports an unknown outcome if any attempt had one.
- **Test:** `TestClientLeavesAMisconfiguredGateway` in client.
- **Cost:** a client with a wrong clock or trust store tries each endpoint once before it fails.

A tester of the fix found the same mistake in the S3 requests of `migrate` (`TestRetryAvoidsAnEndpointWithAWrongClock` in internal/migration).
