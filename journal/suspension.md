# Suspension, and closures that survive a restore

During a 30-day window, a closed account's presigned URLs and temporary credentials still worked. Separately, a restore of a lost partition reopened a deleted bucket, because the only thing that made a gateway ask about the closure was a mark in the bucket's config.

## Options

| Option | Cost of 10,000 suspensions | After the partition is lost and restored | Transfers in progress |
|---|---|---|---|
| Mark each bucket's config, as `DeleteBucket` does | 10,000 key lookups and commits; fails while any partition is down | The mark is gone, and the restore cannot write it, because the config is encrypted | Continue |
| A reversible fence in the partition, like a hold | One commit for each partition | The restore must repeat it; every storage request needs an exemption for `hold export` | End at the next fence check |
| Report it with the key, and evict cached keys through the revocation feed | One key service command | Unaffected | Aborted |

Only the third was built; the first two fail on paper. It covers `DeleteBucket` too, which keeps its config mark only to make "empty" and "closed" one commit.

## Details that were not obvious

- **Restores read the same feed to fence erased users.** A suspension in it would have destroyed the user's objects at the next restore. Entries now carry a marker, and `ListErased` skips them. Its caller stops at the first empty page, so it must also skip whole pages of suspensions.
- **A cancellation is not in the feed.** It would then wait 32 s for a dead gateway's lease, as a suspension must. A cached mark means only "ask again", so requests for restricted users each cost a batched lookup, as requests for erased users do.
- **A retry must wait for the same position.** The end of the feed moves with every erasure, so with a gateway that renews but never confirms, a retry that waited for the end would never finish. The request stores its own position.
- **`DeleteObjects` answered 200** with an error for each key. The process test found it; it now fails as a whole.
- **Lease renewals woke only for tombstones.** Every test passed, but `erase --suspend` took 0.9 s for one user and 20 s for 100,000, because each batch waited out a 2 s long poll. With the wake-up it took 0.04 to 0.07 s (three runs) and 4.5 s (one run), on a local cluster on an overloaded machine. With one gateway killed it took 31 s.

The price is one more point read in each key lookup, while the cluster has any schedule or hold. With 200,000 users on one in-process member, 400,000 lookups cost 20.3, 18.4 and 17.9 µs of CPU each without schedules, and 20.1, 21.3 and 21.1 µs with 8,000, client included: 14% more at the median. The runs alternated, and the state fitted in memory; a state larger than memory was not measured.

## Speed

On one busy 32-core machine, suspending 10 users took 0.1 s and 10,000 took 0.6 s. Cancelling took as long.
