# LOAD-22 (K55): without a key majority, cached users get 503 behind HAProxy

**Found by** the fault measurements, and reproduced by an independent tester of capacity.

**Symptom.** With two of three key nodes down, 1.8% and 6.9% of the cached users' reads got 503, once one uncached user sent 20 reads a second. Without `hash-balance-factor`, none of 29,998 did.

**Cause.** Each request of an uncached user waits 0.9 s. HAProxy takes that gateway for busy, and sends its other users to gateways that lack their keys.

**Open.** Commit 640464ce made lookups fail at once while half of the key nodes are unreachable. In one run each on a very busy machine, 15% of the cached users' reads then got 503, against 12% without it, so it was reverted.
Every request in flight counts for HAProxy, so a busy gateway loses users without any slow lookup. A fix has to switch `hash-balance-factor` off during the outage, which takes a second backend with its own server lines.

**Test.** `TestKnownIssueHAProxySendsCachedUsersToAGatewayWithoutTheirKeys` in test/sites is expected to fail. It is a race, so it also passes if the fault does not show.
