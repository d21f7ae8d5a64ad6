# LOAD-6: a partition without a majority caused 503s for other users

- **Found by** independent testers of clients, histories, access control and crashes.

| Cause | Fix | Test |
|---|---|---|
| Requests kept their tickets of the gateway's queue for their 10 s, and over 1,024 of them made it refuse everybody. | A request releases its ticket once a call to its partition has been unanswered for 500 ms. So do the reads of CORS rules. | `TestRequestForAStalledPartitionReleasesItsTicket` |
| Scans did not count as pending, so a partition's scan queue never started its limit. | They count. | `TestUnansweredScanIsPendingAndMarksItsPartitionAsStalled` |
| All users shared 1,024 object locks, which are held across storage calls. | Each contended object has its own lock. | `TestObjectLockBlocksOnlyItsOwnObject` |
| Four large listings whose partition failed in mid-scan kept all build slots, and another user's listing took 8 s. | A scan gives up its slot after a second without progress, and waits for one again after its next page. | `TestStalledScansDoNotBlockTheListingsOfOtherUsers` |

- **Rejected:** releasing the ticket during every storage call. A gateway that is short of CPU has its requests waiting there too, and its queue would miss that overload.
- **Cost:** a timer for each storage call, and three uncontended locks for each request. Not measured. Stalled scans keep their partial indexes outside the limit of four, until they time out.
