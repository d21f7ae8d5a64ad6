# LOAD-5: listings waited for each other's timeouts

- **Found by** three independent testers, of clients, histories and crashes. Without a majority, the Nth listing of a bucket got 503 after N times 10 s, and a gateway still ran 92 s after SIGTERM.
- **Cause:** a listing replaced the request's context with one of 10 minutes from `context.Background`, and each waiter for the index's lock repeated the failed scan.
  The usage route and a change of lifecycle rules had the same context.
- **Fix:** all three keep the request's context, and report each page or commit through package `progress`, which restarts the stall timeout. A waiter for the index's lock or
  for a build slot makes progress when a holder does. The limit of 10 minutes remains.
- **Tests:** `TestListingsOfAnUnavailablePartitionTimeOutTogether`; `TestListingsThatWaitForLongScansDoNotStall` guards long scans.
- **Cost:** none measured.

**A regression of this fix.** An independent tester of the gateway changed a default rule with a tag filter and listed before the sweep arrived. Such a listing reads the
tags of each record in sequence, but only a whole page counted as progress, so 2 of 8 listings of 1,000 objects got 503. Each of those reads now counts, also for the waiters.
The case "progress within pages" of `TestListingsThatWaitForLongScansDoNotStall` tests that the index passes it on.
With a delay of 30 ms to storage, 8 of 8 such listings failed before the change. All succeed after it, but the first of each bucket takes 59 s.
