# Quotas and usage counters

**Problem.** Usage was a sum over a gateway's listing index. It left out open uploads, and an app could not stop direct uploads with it.

**Decision.** Each record has its content size in its attributes. A commit carries the user's limits, and `Apply` decides them against a counter, which only some users have.

## Options

None of the rejected ones was built.

| Design | Why not |
|---|---|
| A counter for every user | An overwrite reads no index entry today. The measurement with a default quota shows what all clusters would pay. |
| An encrypted counter that gateways update under a condition | It serializes a user's writes, and the leader's expiries, restores and merges would bypass it. |
| The gateway's listing index, with a condition that the user is unchanged | Each write at a cold gateway would scan the user. |
| A counter in each replica's memory | After a restart, each user's first write would scan in `Apply`. |
| Sizes from the lengths of the ciphertext | They include the metadata, and the index has only the chunk count of a blob. |

The quota is in the user's config, so backups have it, and the config's revision makes a change take effect at once. The counter is derived, so no backup or merge has to know it.

## Cost

The app workload at 15,000 requests/s with 20,000 users for 15 s, by `scripts/measure-request-cost.sh`, alternating, on 16 cores of a busy Xeon. CPU for each request in µs, with the storage nodes' share in brackets:

| Build | First run | Second | Third | Mean |
|---|---|---|---|---|
| Before | 471 (177) | 529 (219) | 506 (216) | 502 |
| After, without quotas | 494 (197) | 498 (203) | 507 (205) | 500 |
| After, with a default quota for all users | 502 (207) | 533 (238) | 543 (244) | 526 |

Without quotas the difference is within the noise of 6%. A default quota costs about 5%, all on storage nodes: each replica reads the counter twice and the replaced entry once, and writes the counter. That was not profiled.

## What went wrong

- The flag for a quota was the eighth that shared a word with the config's revision in the key cache. A re-created partition's revisions start at 2²⁶ times the Unix time, and need 57 bits, so each write
  of a restored user with a config was refused and planned again until its timeout. The model test found it in all three seeds. With seven flags the same would have begun in January 2038. The flags now have their own byte.
- The first test of a rebuilt replica passed although the replica had forgotten who has a counter, because the next write with a quota counted again. It now reads the usage after a deletion.
- With several prefixes, temporary credentials can read one key and list a prefix with the same text. The change feed tested the request's prefix as a key, and would have shown the metadata of the other keys.

## Limits

- Creating a counter scanned the user in `Apply`, which held up the partition for 38 to 39 ms for each 100,000 records, until [K31](K31-usage-counter-in-apply.md).
- A counter is never removed.
- With lifecycle rules or versioning, a usage request still lists the user, because a due version counts until its expiry is committed.

## Speed of a usage request

With `go test ./test/gateway -run none -bench UsageOfLargeUser -benchtime 1x` on the same machine, the usage of 100,000 objects took 0.5 s the first time, and then 3 ms.
