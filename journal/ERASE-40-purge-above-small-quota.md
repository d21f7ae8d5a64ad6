# ERASE-40: a purge above a small daily quota never advanced

- **Found by:** an independent tester of the operator's procedures.
- **Symptom:** with a quota of 50 and a list of 60, `erase` stopped after 0 users, on every day.
- **Cause:** it always sent batches of 10,000, and a batch beyond the quota is refused whole.
- **Fix:** after `QuotaExceeded` it halves the batch, until one user is refused. That needs no knowledge of the quota or of which users are already requested.
- **Test:** `TestPurgeAboveTheDailyQuotaAdvancesEachDay`.
- **Cost:** up to 14 refused requests. A list above the quota now uses all of it, as lists of several batches already did in part.
