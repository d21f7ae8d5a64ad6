# OBJECT-64: HAProxy took a request for the body of a refused upload

**Found by** an independent tester of connectors.

**Symptom.** After a refused upload with `Expect: 100-continue`, boto3's next request hung for 60 s, got 400, or got 200 and stored nothing.

**Cause.** The client never sends the body, and the gateway closes the connection. HAProxy removes `Connection: close`, and goes on reading the announced body from the client.

**Fix.** The shipped file closes the client's connection after any status from 300 to a request with `Expect`. The rule is an `http-after-response`, so it covers HAProxy's own errors too. A gateway always asks for the body before a success.
The manual lists what another load balancer needs.

**Test.** `TestHAProxyClosesTheConnectionAfterARefusedUpload`. `TestHAProxy` in test/s3clients runs every real client through the shipped file. The half-closed requests of its scenario `InvalidWrites` go to the gateway, because HAProxy takes them for aborts.

**Cost.** One new connection after each refused upload.
