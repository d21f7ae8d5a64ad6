# OBJECT-59: A long copy sends nothing, and outlives its client (fixed)

- **Found by** a copy of 50 MiB over a link of 200 Mbit/s, with a read timeout of 6 s. Every attempt timed out, and one recreated its destination after an acknowledged DELETE.
- **Cause:** the gateway committed before it sent a byte, and only admin polls noticed a closed connection.
- **Fix:** `longwrite.Supervisor` supervises CopyObject, UploadPartCopy and CompleteMultipartUpload. It sends 200 and whitespace, cancels the request when the connection closes, and polls the socket once more before each commit. The same copy then succeeded after 14 s.
- **Tests:** `TestLongWrite*` and `TestWhitespaceDoesNotCountAsProgress` in s3api; `TestSlowCopyNamesItsVersionBeforeItCommits` and `TestAbandonedCopyDoesNotUndoADeletion` in test/simulation.

| Question | Option | Result |
|---|---|---|
| How to keep the connection alive | Interim 1xx responses | Not built. They would keep the real status, but clients and proxies differ in how many they accept. |
| | 200 and whitespace | Chosen, because S3 clients expect it. |
| The version ID is a header, and was chosen at the commit | Omit it | Rejected. A slow copy would lose its `VersionId`. |
| | Choose it first | Chosen. IDs order the versions, so a copy that a newer version overtakes fails with a retryable error. |
| When to start | Always after 3 s | Rejected. In a failover, every small copy would get its 503 or 412 inside a 200. |
| | After 3 s if large, otherwise after two stall timeouts | Chosen |

The connection counts written bytes as progress, so whitespace would have kept a stalled copy alive for ever. A long write therefore has a stall timeout of its own. A stored chunk now counts as progress too.

The first version reserved the ID from the clock alone. After a gateway that was 5 minutes ahead had written the destination, every slow copy failed as overtaken, without a concurrent write. The reservation now reads the current version and follows its sequence, at one more read for each large copy or completion (`TestSlowCopyFollowsAVersionFromAClockThatIsAhead`).

**Remains:** a commit that was sent before the client left can still take effect, as for any write without an answer. An early response has no `x-amz-expiration`.
With a delay of 700 ms between a gateway and all storage nodes, the simulated copy got 503 after 10 s: each attempt of the storage client to reach the partition timed out. That is independent of this change, and the scenario uses 300 ms.

## OBJECT-60 and OBJECT-61

- Metadata is encoded when it is read, not when a form stores it, so that existing objects are corrected too. Values that are not UTF-8 come from clients that write and read Latin-1, and stay unchanged. `migrate` compares decoded values.
- Refusals lacked CORS headers whenever the bucket's rules could not be read: under overload, during an outage, for a suspended user and for an uncached key. A key lookup for unsigned refusals would break the promise that they cause none. They get the default rules, or else `*`.
- The example's `move_to_trash` makes the copy and the deletion conditional on one ETag. A concurrent write of the same content with other metadata has that ETag too, and is still lost.
