# KEY-26: a paused 0.4.0 gateway answered 403 after the cluster version rose

- **Found by** an independent tester of the operator's tools.
- **Symptom:** a 0.4.0 gateway was paused during the end of an upgrade and resumed within its lease. A GET with a valid key got 403 AccessDenied, which clients do not retry.
- **Cause:** `checkVersion` in the transport refused every outdated node with `wire.ErrDenied`, and a gateway maps that class to 403.
- **Fix:** the released gateway cannot change, so an enrolled gateway is refused with `wire.ErrUnavailable`, and answers 503. A gateway that starts has no certificate yet, so it still exits with "upgrade the node".
- **Test:** `TestOnlyAnOutdatedGatewayIsRefusedAsUnavailable`; `TestOldReleaseIsRefusedAfterUpgrade` covers the exit.
- **Cost:** the outdated gateway retries before it answers. Its `/readyz` passes until its lease ends, as before.
