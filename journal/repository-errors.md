# Repository errors: one classification and one retry policy

Covers RESTORE-60 to 64 and STATUS-16.

## Problem

Five functions each interpreted S3 errors, and they disagreed. The retry loop took every 503 for throttling, and the damage detector only `SlowDown`, so 75 s of
`ServiceUnavailable` made intact files damaged. A permanent error for one file, `InvalidObjectState`, was neither, and ended a whole restore. The retry limits counted from
the first failure, and only a listed key counted as progress, so 45 s of empty pages failed a backup.

## Decision

`findCause` maps each error of S3 or of a filesystem to one cause, and both the retry policy and the detector act on that cause. Callers see three classes through `ClassifyError`.
The codes come from Amazon's error list and its page on request routing, and from the throttling codes of botocore's standard retry mode. The `KMS.` codes were not confirmed in S3's own documentation. Nothing was run against Amazon S3.

| Question | Options | Choice |
|---|---|---|
| `SlowDownRead` is MinIO's answer both to load and to a flipped bit (RESTORE-32) | Always throttling: a restore never ends. Always damage: RESTORE-60. | Damage only while a missing name in the same directory is answered too. The marker alone was no evidence, because throttling is by prefix. |
| A 403 for a read | S3 also sends it for a missing key, unless the credentials may list the whole bucket | A listing of that key decides. A file that is denied alone for 20 s is damaged. |
| An archived file of the key archive | As `wire.ErrCorrupt`, a recovery could skip a file that the owner can still restore | It has the class, but wraps that error only for data backups |
| What is progress | Any byte: a download that always breaks at the same offset would never fail | A byte beyond the furthest offset of all attempts, or a new page. Downloads continue with a range and compare the ETag. |
| Continuing a listing | `start-after` needs sorted pages and repeats a run of delete markers | The continuation token. The library exposes it only in a call without a context, so a transport supplies one. |
| 307 | Following `Location` sends signed requests to any host | It is retried, and a region that the response names is adopted if the location has none |
| A path in `endpoint=` | The library signs the path, and has no option for a prefix | Refused for new locations. A stored one is ignored as before: it cannot be corrected, and holds the key archive. |
| A backup that lacks an object | A failed job would be repeated hourly, and would keep repaired files reported | The job succeeds; `backup list` and `status` say so. The command exits with 1 only for a new omission: failing every time would hide the next one. Comparing counts would miss a loss beside a deletion, so the writer compares key and revision with the previous backup's lost records. |
| A former repository | Pruning it would delete backups that the operator may have left on purpose | It is listed and reported until it is empty or forgotten |

The first change deleted 230 lines of product code and added 736, of which most are the resumed downloads and listings. The tests run the real timeouts in virtual time against `s3mock`.

## Remaining limits

- A fault that hits existing files but spares missing names for 20 s, such as a lost erasure set of MinIO, still looks like damage. The restore exits with 1 and is completed with `--range`.
- One file that gets 503 with a throttling code forever is unavailable, not damaged.
- A listing does not show the archive tiers of Intelligent-Tiering, or a denied file. A read of every file for each backup would cost more than the backup, so only verification finds them.
- A page that takes over 80 s without a byte fails the listing.
- For a bucket name with a dot, the library sends a request for an Amazon region that its table lacks to `us-east-1`, which rejects it ([K42](K42-repository-faults.md)).
