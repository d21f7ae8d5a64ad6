# Schedules, holds and the event log

## Problem

An erasure started with its request. A wrong file, a stolen key or `aws s3 rb --force` could not be undone, a legal hold
could not be honoured, and nothing recorded who had asked. The new stage must not slow immediate erasures or key lookups.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| How a request is proposed | One command for schedules and one for tombstones, or one for both | One. A list with a held user in it is still charged and refused as a whole, and apply alone decides the race with a hold. |
| What a user's record holds | The earliest due time, or one request for each access key | One for each key. With a single time, cancelling a stolen key's requests would also drop the genuine ones that it had brought forward. |
| Where a deleted bucket is marked | In the key service, or in the bucket's config | In the config. The key service would need a second read in every lookup and a revocation that can be undone. Every request already sees the config's revision. The config cannot be reached by subject, so a cancellation leaves it alone, and the next request reopens the bucket. |
| How clocks agree | A poll of the members when something is due, or their periodic reports | The reports, which arrive twice a second anyway. A delay starts at a time that a majority has not passed, and ends at one that a majority has reached. |
| How events are stored | One record for each event, or for each command | For each command, keyed by its position. That needs no counter and adds one write to a command. A round's receipts are one record that points into the receipt log. |
| Where the counts live | In the control record, or in their own | Their own. The control record holds every member's public keys in JSON, and each change of it wakes every member. |

## What the checks found

- Writing the Spin model showed a wrong answer, which the simulation then reproduced on 5 of 15 seeds. An erasure starts and is
  fenced, a recovery loses the start, and a cancellation is acknowledged before the fence scan repeats the erasure.
  Cancellations and holds now get 503 until that scan has finished.
- The simulation's first failures were the test's own. It expected every acknowledged schedule to survive a recovery, but a
  request that is already due is an immediate one, which does not wait for the archive.
- The reason for a 503 was lost: the client reported its last attempt, which its own deadline had ended. It now keeps the
  leader's last refusal.

## Measurements

Three key nodes and one gateway on a 32-core machine that other work kept at a load of 70 to 300, so the times are upper
bounds. CPU is that of all key nodes.

| 200,000 immediate erasures, three alternating runs | Seconds | CPU seconds |
|---|---|---|
| Before schedules, events and archive signatures | 18.1, 20.5, 22.8 | 58.2, 56.5, 53.9 |
| After | 20.3, 20.6, 20.2 | 58.3, 60.2, 60.3 |

| Command | Users | Seconds | CPU seconds |
|---|---|---|---|
| `erase --after`, `erasure cancel`, `hold set` or `hold release` | 1 of 2 million | 0.4 | under 0.1 |
| `erase --after 30d --reference` | 2 million | 147 | 221 |
| `erasure list` | 2 million | 50 | 15 |
| `erasure cancel --access-key` | 2 million | 57 | 139 |
| `hold set` | 500,000 | 34 | 48 |
| `erase` of held users | 500,000 | 29 | 33 |
| `hold release`, and then until the last receipt | 500,000 | 115 | 257 |
| `events` | 2.5 million events | 40 | 8 |

Scheduling was the slowest, with a third of the leader's CPU in reads of records during apply. The rows of 2 million
predate two changes for that: one read was a duplicate, and records are now read in subject order. Together they took scheduling
300,000 users from 13.4, 12.3 and 11.7 CPU seconds to 10.9, 11.1 and 10.7, and left the time at 10 to 12 s.
