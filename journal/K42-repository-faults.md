# K42: three limits of the repository client

**Found by** a review of [the repository's errors](repository-errors.md).

**A new Amazon region.** The library replaced the configured host with that of `us-east-1` if its table lacked the region. The client now pins a regional host, through the library's only setting for that. `TestRequestsGoToTheConfiguredHost` has the case. That setting refuses a bucket name with a dot, and nothing was run against Amazon S3. It has no cost.

**A file that is throttled for good** is not retried without end, by reading: a request gives up after 15 minutes, and the job after four such attempts.

**A fault of 20 s that hits only existing files** still counts as damage. The repository answers exactly as for a damaged file, so any timeout only moves the limit, and delays the users of a backup that is really damaged. Nothing is lost or answered wrongly: the restore exits with 1, the users get 503, and the `--range` in its message completes it.
