# Testing all features against one model

## Problem

Release 0.3.0 kept its promises through crashes and lost disks, and failed where two features met or something was missing. Each feature had tests of its own, and none mixed them.
`test/system` does. Its model was written from the documentation before the code of the fixes was read.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How days pass | A build overlay adds a shared offset to `time.Now`. It needs no change in the product, so it works for 0.3.0. | A flag for the length of a day would miss schedules and the grace period, and 0.3.0 has none. |
| The repository | An S3 server in memory that can stall, answer as a proxy, or omit a listed file | MinIO would refuse signatures that are days ahead. |
| Which steps meet | Each seed leaves out half of the optional kinds, so a frequent fault does not hide the rare ones | All 73 kinds in every seed |
| Topology | Three nodes hold everything, so a loss affects every user | With more nodes the model would need each user's partition, which follows from a random key. |

## Strength: release 0.3.0

`go test ./test/system -run Model -seeds 1-35 -source CHECKOUT_OF_0a99d59`. Every seed failed. A seed stops at its first mismatch.

| Fault | Seeds |
|---|---|
| Photos are gone for good after their files were missing at a start | 8, 13, 25, 29 |
| A restore repairs no lost blob, and exits with 0 | 5, 15, 23 |
| One lost photo fails every backup | 3, 7, 9, 17, 19, 22, 24, 30 |
| After a cancelled restore, one from another backup keeps the first one's objects | 4 |
| Partitions open half-filled after a key service recovery during a restore | 11, 32 |
| A proxy's 404 marks an intact backup as damaged | 2, 35 |
| `--overwrite` brings back old bucket settings | 26, 28 |
| An expired object counts as existing, and is not restored | 12 |
| A recovery revives a key that was revoked during an archive outage | 18, 20 |
| Restores and changes of the defaults leave no event | 14, 21, 27 |
| `migrate --check` misses a user who deleted every object | 6, 31 |
| An unknown ID can be created while its erasure waits | 33 |
| `hold export` has visible objects, or one twice | 1, 10, 16, 34 |

## What it found after those were fixed

Each has a regression test. The seeds are those of the mix at the time, which gained two steps afterwards.

| Fault | Seed |
|---|---|
| An open volume whose files were missing stayed open, so new chunks would start files that the returning ones overwrite | 5, 6 |
| A restore dropped a held version that had expired just before the backup | Read while modelling holds |
| One lost noncurrent version made every later backup lose the whole object, newer versions included | Read while examining 3 |
| After a key service recovery, a lost volume counted as unavailable and made every backup partial | 22 |
| After a key service recovery, empty replicas counted as survivors and blocked the restore | 29, 33 |
| A backup left out photos whose disks had just returned, because the node's map of volumes was outdated | 98 |
| A read of a reopened bucket rewrote its config, so a restore kept that user on the wrong backup | 141 |
| A restored version's expiry was stored only after it had passed, so a backup or a rule change could bring it back | 100, 105 |
| `partition returned recover` called a held copy lost if the restored partition owned its chunks | 91 |
| `erasure cancel --access-key` with the wrong key succeeded if the user had any earlier cancellation | Read while examining 23 |
| `hold export` had visible noncurrent versions and duplicates, and retried each lost version for 30 s | 1, 9, 35 |
| `damage list` named expired objects | 2 |

The last sweep ran 210 seeds while fixes were still landing, and 205 passed. Seeds 98, 100 and 128 passed after a fix each, the last in the model. The other two were traced to the controller from their logs. Each has a regression test there.

- Seed 188: lost volumes blocked `safe-to-stop` for two minutes although no object referred to them. The pause after a scan of the references was four times the scan's duration,
  which included about 40 s of waiting for a partition that was being restored. Only successful reads count now, and the step takes 7 s. The first guess, that the scan counted an erased user's records, was wrong.
- Seed 192: `partition recover --yes` refused its own plan, because the confirmation had to match each survivor's last log index exactly. A leader appends until it detects the loss of its majority,
  and the command ran just after that loss. The logs lack both indexes, so this cause is inferred. A longer log is now accepted; a shorter one, another node or another set of partitions is not.

## Wrong guesses

- The gateway's chunk cache served lost photos, which hid both a loss and the moment at which returned files were loaded. The test turns it off.
- The key leader extrapolates its members' clocks from their last reports, so a delay that began just after a jump was days short. The test waits 3 s before such a request.
- The first model rounded noncurrent expiry to midnight and always gave a suspended bucket a null marker, as Amazon S3 does. The manual promises neither.
- It expected a restore to succeed although its backup had left out a lost object, and to fail for a partial backup. The opposite holds.

## Limits

- A restore or backup can still report the lost blob of an expired version until storage frees it. The model accepts either exit status then.
- `partition returned recover` runs only where the result does not depend on the timing of expiry. An object that expired in the restored partition counts as deleted, even if the returned replica has a newer version.
- A volume without files takes chunks until the controller has sealed it, which follows the first heartbeats after the start. A node fetches the map before the first chunk of a replica, so it learns of the seal at once.
- No step overlaps another, fills a disk, or leaves a multipart upload open.

## A script beside the default seeds

Seeds 57, 62 and 141 never drew the deepening or the two recoveries that involve the mirrors, and no step sent erasure requests at the same time, so none was merged. Seeds 14 and 53 deepen the tree, but each seed has 70 steps.
A fixed script of seven steps has all four, and takes 60 s beside the seeds. The new step is in the mix of other seeds, and the default ones keep their sequences.

## No wait for the lifecycle sweep

The model used to wait for the sweep after new defaults, after passing days and before each backup, which hid OBJECT-1 to OBJECT-4. Those waits are gone, so later steps race
with the sweep. Of seeds 1 to 30, 57, 62 and 141, all but 22 passed without them. In that one, a backup after unmounted blob disks and a key service recovery was partial. It was not traced.
