# ERASE-23: the photo app example requested at most 2,880 erasures a day

- **Found by** an independent tester of clients and connectors, under a minimum erasure delay.
- **Cause:** `process_closures` waited 30 s for each receipt before it requested the next erasure.
- **Fix:** it requests all erasures first, and then fetches the receipts in batches.
- **Test:** `TestPhotoAppExample` in test/s3clients.
- **Cost:** none.
