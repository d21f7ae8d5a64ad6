# KEY-35: a restart undid `node confirm --destroyed`

- **Found by** one failure of `TestFormerSealMediumBlocksReceiptsUntilItIsDestroyed`. A key node that had returned to its former seal medium stopped cosigning again after the confirmation and a restart.
- **Cause:** a medium counts as copied until its write count exceeds the one recorded at the copy. That count included writes that had failed on the medium, so two successful writes did not pass it.
- **Fix:** marking the medium raises its count above the recorded one.
- **Test:** `TestMarkedFormerMediumPassesTheCopiedWriteCount` in internal/crypto/seal.
- **Cost:** none.
