# LOAD-19: a batch with a repeated member took hundreds of MiB

- **Found by:** an independent tester of request guards.
- **Symptom:** 12 connections with read-only temporary credentials took a gateway with `GOMEMLIMIT=1GiB` to 2,126 MiB.
- **Cause:** the pass that counted the operations saw only the last `operations` member, and the second pass decoded both.
- **Fix:** `strictjson.DecodeWithCheck` visits every value before anything is decoded. A batch ends there with over 100 operations, or with more metadata entries than its 2 KiB can hold.
  Admin routes bound their lists in the same way. One scan also replaces the regular expression that searched for unpaired surrogates.
- **Test:** `TestBatchWithARepeatedListTakesLittleMemory`, `FuzzVisitValuesFindsWholeValues`.
- **Cost:** none measured.
