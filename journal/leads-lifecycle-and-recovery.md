# Leads about expiry, migration and recoveries

Testers and developers noted these. None was reproduced with a control.

| Lead | Evidence |
|---|---|
| `damage list` says "could not be checked" after the loss of all blob disks and of the blob's backup file | Seen once, for a minute |
| One user with 100 objects that always fail stops every run of `migrate` | True by reading, and unchanged. The run cannot tell that from an outage of the source. It names each object, exits with 1 and loses nothing, and `--file` leaves the user out. |
| `audit` may skip the files of returned replicas | No fault: `visitStoredPath` reads them. |
| A kill during the read of a TPM's endorsement key may leak its handles | By reading |
| With 16 gateways, the latency of a lasting overload rises to about 2 s | In a model of the admission code |
| A gateway that is cut off gives a new upload the time of a removed abort rule | By reading |
| With a very small listing cache, `user usage` matches no single instant | By a tester of request histories, without a script |
| A key exceeded its daily quota after a backdated request | Seen once, before [KEY-37](KEY-37-wrong-clock-in-bare-majority.md) was fixed |
| `erase --after` can start a fraction of a second early while a key node is paused | Seen once, by 0.4 s. Reports of clocks are dated by their arrival. |
| One unreadable source prefix can stop a whole `migrate --sync --file` | By reading the guard of [ERASE-27](ERASE-27-sync-empties-batch.md) |
| A restore of one partition copied a part that it could have adopted | Seen in the first test of [RESTORE-51](RESTORE-51-abort-frees-completed-photo.md) |
| A conditional PUT gets 412 for an expired object while DeleteBucketLifecycle uncovers a default with a past date | A tester's checker rejected two histories under faults. The bucket's pass was not atomic, which a test has since reproduced on 0.5.0. [Committed expiry](committed-expiry.md#evidence) excludes both. |
