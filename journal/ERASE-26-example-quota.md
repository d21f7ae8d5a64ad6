# ERASE-26: one 429 kept the photo app example from storing receipts

- **Found by** a tester, as a lead. On a real cluster, with three closed accounts and a daily quota of 1, four runs of `process_closures` stored no receipt, although one erasure had been accepted.
- **Cause:** since [ERASE-23](ERASE-23-example-closures.md) it requests all erasures before it fetches any receipt, and the first error ended it. 0.4.0 did not have the bug.
- **Fix:** it fetches the receipts after a failed request too, and then raises the error.
- **Test:** `TestPhotoAppExample` in test/s3clients.
- **Cost:** the error is raised up to 30 s later.
