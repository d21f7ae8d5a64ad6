# LOAD-9: a read of 100 bytes got 503 while uploads filled the memory

- **Found by** an independent tester of crashes: 30 of 40 small ranges of a photo got `SlowDown`.
- **Cause:** the blob reader reserved memory for a range of any length. The blob writer did the same for a small part, and the export of a held version did not use the admin reserve.
- **Fix:** a range or body of up to 65 KiB needs no reservation, like any small request. Reads of admin routes use the admin reserve.
- **Test:** `TestSmallRangeAndPartNeedNoTransferMemory`. The admin reserve has no test.
- **Cost:** none measured.
