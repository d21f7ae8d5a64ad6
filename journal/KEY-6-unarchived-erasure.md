# KEY-6: A recovery lost an acknowledged erasure request

Found by a tester who reproduced the known issues. An erasure got 202 while storage was down. After the loss of the key data directories and a recovery, the user was served.

## Cause
Only erasures that had to wait were acknowledged after the archive had them.

## Fix
Every erasure without a receipt waits for the archive, which looks for awaited commands every 20 ms. After 5 s the answer is 503, with the request in force.

## Test
`TestAcknowledgedCreationsAndErasuresAreArchived` and `TestCancellationIsInForceButUnacknowledgedWithoutTheArchive`.

## Cost
One repository write of latency, shared by concurrent requests. Steady requests write more segments, so bases are replaced sooner. While the repository is down, erasure requests get 503.
