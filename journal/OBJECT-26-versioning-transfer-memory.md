# OBJECT-26: PutBucketVersioning got 503 after it had taken effect

- **Found by** an independent tester of the gateway. 100 clients enabled versioning on empty buckets with `GOMEMLIMIT=1GiB`, and 635 of 1,000 requests got `SlowDown`.
- **Cause:** since OBJECT-1 the request always scans the bucket, and every scan reserved 8 MiB of the memory for transfers.
- **Fix:** the scan starts with a page of 256 records and 16 workers, and reserves memory only if more records follow. That covers changes of lifecycle rules too.
- **Test:** `TestVersioningNeedsNoTransferMemory`.
- **Second fix:** a larger bucket still got `SlowDown` after the change. Its scan now continues in small pages, with the request's ticket, until it gets the memory.
- **Cost:** one more page for a large bucket.
