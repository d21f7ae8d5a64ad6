# Guards that survive a restart and a recovery

## Problem

Five guards of 0.3.0 ended before the thing that they guarded. Each was reproduced on real processes before it was fixed.

| Guard | How it ended | Test |
|---|---|---|
| No cosignature while the former file of a moved seal store holds keys | It was a list of open files. Three nodes restarted and issued a receipt. | `TestFormerSealMediumBlocksReceiptsUntilItIsDestroyed` |
| A revoked access key, a longer retention, a removed default rule, a used token | They were acknowledged before the key archive had them. | `TestRestrictionsAreAcknowledgedOnlyOnceArchived` |
| A replaced key node has no role | Only key nodes knew. Storage nodes accepted its certificate for 30 days. | `TestCertificateOfReplacedKeyNodeEndsOnEveryNode` |
| `--uses 1` | A use was a name, and any number of gateways could share one. | `TestOneUseOfATokenAdmitsOneGatewayProcess` |
| `recover --check` | The controller also needed the repository from `init`, which the check never opened. | `TestRecoveryAfterRepositoryAndArchiveHaveMoved` |

## The former medium of a seal store

| Where to record it | Outcome |
|---|---|
| The replicated state alone | Rejected on paper. A node also rewrites a deleted file with no leader, and the record would have to reach the archive before the move. |
| The data directory alone | Rejected on paper. A node rejoins by itself after losing that directory. |
| **The new store's identity slot, and the data directory** | Chosen. The identity is written before any seal key, and 0.3.0 refuses a slot with the flag. The data directory covers a restart on the former medium, which cannot know that it was copied. |

The first version kept a flag in the data directory and cleared it after the move. The simulation (seed 13 of `TestPromisesHoldWhileSealStoresAreDamaged`) then left a healthy node
waiting for an administrator. The directory now keeps the store's write count at the time of the copy. The original never passes that count, so nothing has to be cleared.

Those two records missed a node that returned to its former medium and had also lost its data directory: it cosigned while the copy held its keys
(`TestFormerSealMediumIsRecognizedWithoutTheDataDirectory`). A move to another medium always needs the leader's approval, so the leader now commits the write count before it approves.
The replica that was approved ignores that record, since its data directory knows whether the copy was made. A later replica assumes that it was.
The leader does not wait for the key archive, because a broken repository must not keep a store in memory only. A recovery from an archive that lacks the record therefore loses it.

## Revoked certificates

Rotating the authority at each replacement needs no new mechanism, but a cluster has only 127 rotations. A list fetched from any key node would let the replaced node revoke the others.
So the list is an extension of each node's own certificate: the authority signs it, and a node needs a new certificate at each start, so no file has to keep it.
An unauthenticated count tells nodes when to renew.

## The controller's state

Moving `controller/` next to the key archive would have needed a second check in the drill, and a second wait before a change is acknowledged. The policy and the removed nodes
are now one record of the key service. The gateway already logs an event after each change, so the key leader only has to wait until the archive holds that event.

The wait first returned an error that the gateway replaced with the generic text of `SlowDown`. `token revoke` in 0.3.0 had the same flaw, and no test had read its message.

## Tokens

Probing the first gateway's address gives a clear refusal, but misses a gateway that is paused or cut off. So the use also names the TLS key of the last process
that enrolled, and only that process gets a lease.
