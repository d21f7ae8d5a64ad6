# KEY-25: a previously used TPM received the keys without a confirmation

- **Found by** an independent tester of the operator's tools. The sockets of two key nodes reached spare emulated TPMs. The nodes copied their keys there and cosigned, and the former TPMs then opened an erased user.
- **Cause:** the TPM's endorsement key was compared only if its first index was undefined.
- **Fix:** it is compared whenever any slot differs from what the node last wrote, at each read-back and before each write.
- **Test:** `TestPreviouslyUsedTPMReceivesNoKeyWithoutRelocate`.
- **Cost:** up to four more reads for each read-back and write of an emulated TPM. Other stores are unchanged.
