# The change feed and KMS calls

**Problem.** A phone that asked what had changed among 20,000 objects needed 21 listings and 4.6 MB, and could not wait for a change. Rows that an app kept elsewhere were outside every receipt.

**Decision.** The feed is the scan for changes that listings use, with the [change index](change-index.md), a name in each tombstone, and one open call for each watched user.

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected |
|---|---|---|
| The order of a page | Passes in the order of object IDs. The first pass and the later ones are one mechanism. | The order of revisions, which needs a second index on disk, and a separate first listing |
| Who gives a tombstone its name | `Apply` copies the encrypted meta of the record that it deletes. That costs one index read for a plain deletion. | The gateway, which does not make the deletions of a leader's expiry, a restore or a merge |
| When a cursor expires | Each replica raises a horizon for the user when it removes a name | The partition's tombstone horizon, by which one user's deletions would expire all cursors; a date in the cursor, which a step of the clocks would turn into a skipped change |
| Waiting | One call for each user from each gateway, which `Apply` answers | A stream of all changed users to each gateway, whose cost follows the writes times the gateways |
| The prefix of a cursor | It may narrow. A wider one is refused. | Ignoring it, which would silently skip the other keys |
| An expiry that needs a delete marker | The leader raises the record's revision, and the gateway that reads it commits the marker | Due times in the zone maps and a timer for each request, which is exact to the second but makes each poll of a small user read all her entries |
| A KMS call and the fence | One read of the user's config, in the batches of other reads | The lease alone, which a gateway with a stopped clock outlives |

## What went wrong

- The first version never reported the expiry of a current version in a versioned bucket. Only a gateway can write its delete marker, and nothing made one read the record, so no
  revision changed. A long poll across midnight in the simulation found it. `Expiry.IsAnnounced` is the fix.
- When only an old version has changed, the scan looks up the current record afterwards. That could be newer than the rest of the page, so a page was no snapshot. Such a record is now left to the next pass.
- An independent tester made the feed skip 1,000 deletions. The leader had removed their names, a client repeated the deletions, and an incremental snapshot carried the new tombstones to a follower
  without the leader's older horizon. Such a snapshot now has every horizon, and its receiver keeps the higher one. Raising the horizon at each deletion without a name would expire cursors at every DELETE of an absent key.
- A repeated DELETE restarted the 30 days of a name, so a client could keep it for good. The tombstone now keeps the first time. Removing the name then also expires the cursors between the two deletions, although they miss nothing.
- The first benchmark of 20,000 devices showed 930 ms of CPU a second. The machine allows 20,000 open files, so the gateway accepted 15,000 connections, and the other devices kept
  reconnecting. With 13,333 devices it is 57 ms, against 50 ms without any. What remains is the server's sampling of its connections' timeouts.

## Cost

The app workload at 15,000 requests/s with 20,000 users for 25 s, by `scripts/measure-request-cost.sh`, alternating, at a load average of 40 to 60 on 32 cores. The old build has the index, the feed and KMS reverted.

| CPU for each request, in µs | First run | Second | Third |
|---|---|---|---|
| Without | 497 | 491 | 512 |
| With | 511 | 479 | 538 |

The means differ by 1.9%, which is within the noise: the gateways, whose path is unchanged, differ as much. In a profile of the storage nodes, the read for a deleted name takes 0.65% of their time, and zone maps 0.2%.
The peak rate was not measured, and neither was a cluster that has collected 30 days of names. Each takes about 130 bytes of the index, and a listing steps over it.

The first request of a user on a new gateway took 1.5 to 2.4 ms of the gateway's CPU in eight of nine runs, and 9.3 ms once. Storage nodes added 1.1 to 2.1 ms. Later requests take 0.5 and 0.9 ms.
The difference includes the key lookup and waking idle processes, but was not profiled.
A later run, with event loops, had 1.5 to 3.8 ms in five of nine and 8.2 to 9.8 ms in four. For a user with 20 objects, eight such requests took 1.5 to 3.1 ms with 13 to 500 page faults,
and two overlapped the young process's third garbage collection. None took 8 ms, so the cause of those is unknown.

## Limits

- An expiry is reported when it is committed. Unless a request sees it first, that waits for the leader's next search, and for the end of a recovery.
- If all clocks step back after the leader's announcement of an expiry, a device's cursor would pass the record before it is due. The gateway therefore withdraws such an announcement, and the leader repeats it.
  The device gets the unchanged object once more (`TestFeedReportsAnExpiryThatWasAnnouncedBeforeTheClocksSteppedBack`).
- A deleted version's size and ETag stay with its name, because storage nodes cannot split the ciphertext.

## Speed of single requests

`go test ./test/gateway -run none -bench 'FeedOfLargeUser|WaitingDevices' -benchtime 1x`, on a 32-core Xeon that other work kept busy. CPU times are those of whole processes.

| Case | Result |
|---|---|
| 20 changes among 200,000 objects, after a restart of the storage nodes | One request of 1.4 ms, with 0.6 ms of CPU on the gateway and 1.0 ms on storage nodes |
| The same as a user's first request to a new, idle gateway | 3.8 ms of CPU on the gateway (1.5 to 9.8 ms) and 1.7 ms on storage nodes; medians of nine |
| The first pass over 200,000 notes | 4.4 s |
| 13,333 waiting devices on one gateway, the most that this machine's limit on open files allows | Gateways and storage nodes use 57 ms of CPU a second, against 50 ms without devices |
| From the acknowledgement of a write to the answer of its device, among those | 0.4 ms at the median, and 0.7 ms at most, in 500 writes |
