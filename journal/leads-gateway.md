# Leads about the gateway, S3 and load

| Lead | Result |
|---|---|
| DeleteObjects refuses a key with U+0001 | Reproduced and fixed: [OBJECT-28](OBJECT-28-control-character-in-batch.md). |
| The header `konto` above a single ID passes for a user | Reproduced and fixed: [ERASE-14](ERASE-14-header-and-zeros.md). |
| An expiry from before the last 64 rule generations is evaluated afresh | Reproduced and fixed: [OBJECT-31](OBJECT-31-dropped-generation.md). |
| rclone fails with credentials for the prefix `photos/` | Reproduced, and not changed. rclone sends HeadObject for `photos`, and CreateBucket before it uploads a single file. Both are outside the scope, and a 404 for the first would be false or would reveal a foreign key. With a trailing slash and `--s3-no-check-bucket`, copies and listings work, as the manual now says. |
| A client's value can add fields to a SigV2 URL | Read, not run. No fix is possible in the gateway: a value with a line break and two separate fields have the same string to sign. The gateway already refuses the first form. Refusing the second would break boto3's default URLs with metadata. |
| Plaintext and round keys stay in a gateway's memory after a receipt | Not run again. What [remains](plaintext-wiping.md) is in buffers that `crypto/tls` has outgrown and in registers that a signal saved. Go code has no reference to either. |
| A gateway whose clock stops serves a user after a receipt without a fence | Not reproduced. The lease uses `CLOCK_BOOTTIME`, which runs during a pause or a suspension, so it takes a hypervisor that freezes that clock, and 12 hours without the partition. No lease can hold without a running clock. |
| One lost name fails every listing of its bucket | Not reproduced with a name that is damaged in every replica's log: the index has a second copy (`TestDamagedNameBlocksNoHoldExportAndCanBeDeleted`). If that is lost too, any listing would be [a wrong answer](damaged-names.md). |
| An erasure wave at 150,000 writes/s gave 9% 503s | Not attempted, because no idle machine was available. The cause is still unknown. |
