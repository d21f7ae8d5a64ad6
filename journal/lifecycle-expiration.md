# Expiring current objects, and counting usage

## Problem

Apps build a trash with `Expiration` rules by prefix or tag. Storage nodes see neither, and a gateway can find a user's key only by user ID, so no node can both notice that something is due and act on it. In 0.2.0 a rule change also took over 90 s for 100,000 versions, because it read them one at a time.

## Who evaluates the rules

| Option | Outcome |
|---|---|
| A daily pass over all users, as S3 does | Rejected on paper: it decrypts every summary of 40 million users each day, whether or not anything is due. |
| Timers on storage nodes that wake a gateway | Rejected: the timer would have to name the user, in a form that outlives the erasure. |
| Evaluate the rules on every read | Rejected: listings have no tags, nothing would free the space, and removing a rule would bring objects back. |
| Store the time with the record when it is written | Chosen. It is the mechanism that noncurrent versions had, and it needs no change in the partition. |

The price is that a rule change must rewrite records, and a change of the defaults must visit every user once.

## Delete markers without a writer

With versioning, an expiration adds a marker. A marker stored in advance would double the records of every expiring object. Instead the current record stands for both versions once its time has passed. That broke an invariant: an object's older versions could now outlast its current record, when only the newest has the tag that a rule selects. Keeping the invariant meant never freeing such a record, so reads of a version no longer rely on it.

## Rewriting quickly

| Option | Outcome |
|---|---|
| A mutation that changes only the expiry | Not built. It would avoid copying values, but the time of an implicit marker is in the encrypted summary, and the entry's value pointer would race the engine's copier. |
| Answer at once and rewrite in the background | Rejected for a bucket: after a crash, a removed rule would still delete objects, and the pending work cannot be recorded by user ID. The defaults can work this way, because their cursor names no user. |
| Scan summaries, and rewrite the changed records 512 at a time, each in its own transaction | 4.4 and 6.0 s for 100,000 versions on an overloaded machine; 2.0 and 2.3 s for a tag rule that changes none. Kept for records that are far apart. |
| The same, but read and commit 128 consecutive records together where a quarter of them change | Chosen: 2.5, 3.3 and 2.9 s, alternating with the runs above; 0.9 to 1.0 s for the tag rule. The scan alone takes 0.6 to 0.7 s, and the time still grows with the bytes of inline bodies. |

## Traps found on the way

- A restore brought an expired object back still expired, so storage deleted it again. Restores now clear the expiry of current records.
- An expired record that storage had not yet deleted was invisible to S3 and to `hold export` alike. The export now deletes such records first, which moves them to the held versions.
- A conditional write read such a record as absent, and required revision 0, which storage would refuse until the deletion. It now requires the stored revision.
- With a rule that is overdue, the noncurrent period would also have been over, and the version destroyed at once. Times are now never set in the past.

## Usage

A counter in the partition needs the old size for each overwrite, which is an index read on the main write path, and storage does not know plaintext sizes or delete markers. Summing the gateway's listing index costs writes nothing and is exact: 0.5 to 0.6 s for the first request about 100,000 versions, and 22 to 49 ms for later ones. Its cost does grow with the user's size.
