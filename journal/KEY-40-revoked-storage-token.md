# KEY-40: A revoked storage token passes the comparison with the mirrors (fixed)

- **Cause:** a key service that was recovered from an outdated copy lacks the revocation, and only the stopped mirrors have it. Nodes on empty disks must be able to answer for lost ones.
- **Fix:** no token is accepted before the comparison, and an empty disk counts only at the address that the cluster has for its name ([mirrors](key-archive-mirrors.md#a-revoked-storage-token-enrolled-during-the-comparison)).
- **What remains:** a copy that names no mirror, as one from before the upgrade from 0.5.0, accepts any address. The copy opens only if no seal round has followed it.
  With any copy, a process at the address of a stopped node can claim to have a mirror, and enroll until the second recovery. The script does not cover that.
  One simulated run of each confirmed both ways to enroll at a stopped node's address with the revoked token: one new disk with a copy of the mirror, and two empty disks of three.
- **Test:** `revoked-storage-token-passes-mirror-comparison.sh`. With `CONTROL=1`, which copies the repository after the upgrade, the nodes do not enroll.

| Attempt | Result |
|---|---|
| Check the address for every copy | `TestReleasedRepositoriesRestore/0.5.0` failed: the documented recovery of that release, at new addresses, would need `--storage-lost`. |
| Tell the two cases apart | They have the same archive, and the same requests to enroll. Only the seal stores could differ, and they record a mirror generation only during an outage. |
| Record the first generation in every seal store | Not tried. That mark makes `recover` require two mirrors until the repository has a later generation, so it needs a second generation and a TPM write in each upgrade. |
| Refuse every token, also of a node with a mirror at its known address | `TestReplicasFromBeforeARestoreDoNotRunAfterKeyServiceRecovery` and `TestRecoveredPartitionServesOnlyOnceTheKeyArchiveHasIt` never finished the comparison: a node's earlier disk has a mirror, and an identity key that was replaced. |
| Let the leader read the mirror of a node without a certificate | Not tried. It would close the case above, but the transport calls only enrolled nodes, and a node serves its mirror only once it has enrolled. |

## The seal stores record the first mirrors

- **Fix:** once the repository names mirrors, each seal store records the mirror generation 1, which precedes every real one. It makes no recovery need the mirrors, so the second generation that the table expects is unnecessary. An empty disk at another address now counts only if a majority of the seal stores lacks that mark.
- **Test:** `TestEmptyDiskAtAnotherAddressAnswersOnlyForAClusterThatHadNoMirrors` replaces the script.
- **Cost:** one write of each seal store.
- **What remains:** the two ways to enroll at the address of a stopped storage node. Counting empty disks only beside a real mirror was written and withdrawn: runbook 16 starts every storage node on an empty disk at its old address, and looks the same.

## The seal stores record each revocation

The two remaining ways looked the same as runbook 16, because no copy that could be read had the revocation. The seal stores survive every recovery, so they now show that one exists.

- **Fix:** the revocation of a token is acknowledged only once a majority of the seal stores has recorded a mirror generation that follows it (cluster version 6). `recover` already refuses a copy from before a recorded generation. Runbook 16 reads the current repository, and is unchanged.
- **Tests:** `TestRecoveryFromBeforeTheRevocationOfAStorageTokenIsRefused` replaces the script, and `TestRecoveryRefusesACopyFromBeforeATokenRevocation` repeats it with stopped mirrors.
  The test of the comparison could no longer recover from before a revocation. Its copy now lacks a user, and it expects that even a valid token enrolls no node (`TestStorageTokenEnrollsNoNodeBeforeTheMirrorsAreCompared`).
- **Cost:** one command and one write of each seal store for each revocation.
- **Limits:** `--storage-lost` accepts the loss of the revocation too. One that was made before cluster version 6, or before the first choice of mirrors, has no mark.
