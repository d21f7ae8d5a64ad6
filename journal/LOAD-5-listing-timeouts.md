# LOAD-5: listings waited for each other's timeouts

- **Found by** three independent testers, of clients, histories and crashes. Without a majority, the Nth listing of a bucket got 503 after N times 10 s, and a gateway still ran 92 s after SIGTERM.
- **Cause:** a listing replaced the request's context with one of 10 minutes from `context.Background`, and each waiter for the index's lock repeated the failed scan.
  The usage route and a change of lifecycle rules had the same context.
- **Fix:** all three keep the request's context, and report each page or commit through package `progress`, which restarts the stall timeout. A waiter for the index's lock or
  for a build slot makes progress when a holder does. The limit of 10 minutes remains.
- **Tests:** `TestListingsOfAnUnavailablePartitionTimeOutTogether`; `TestListingsThatWaitForLongScansDoNotStall` guards long scans.
- **Cost:** none measured.
