# Release check of 0.6.0

An independent tester ran the scripts of earlier bugs, the release archive and a rolling upgrade, on real processes. The machine was busy (load average 85 to 390 on 32 cores).
Commits after e89e578b were not checked.

## Earlier bugs

All 176 scripts and 21 further triggers ran on ddebbec9. All but the two that take over 15 minutes ran again on 99a235f5.

| Group | Fixed | Open or unconfirmed |
|---|---|---|
| ERASE | 1 to 14, 16 to 21, 29 to 31 | 15 is open for nodes that cannot read the repository; its original script passes |
| DISK | 1 to 6, 8 to 19, 21 to 23, 38 | 7 failed once, see below; 20 has no script and was not run |
| RESTORE | 1 to 25, 59 to 64 | 66 is open |
| OBJECT | 1 to 17, 59 to 61 | |
| KEY | 1 to 20, 39 | 40 is open |
| STATUS | 1 to 6, 14 to 17 | |
| LOAD | 1 to 11, 14, 15 | |

The three open bugs are [known issues](../docs/reference/known-issues.md), and their scripts still show the fault. STATUS-16, STATUS-17, ERASE-31, OBJECT-60 and the events of RESTORE-64 had no script, and were checked with new ones.
OBJECT-61 was checked by reading only. For RESTORE-64's budget, only the existence of its test was checked. The other IDs in the journal have no script in this set.

### Two failures that did not repeat

- **DISK-7, 1 of 203 runs.** 70 s after a damaged last batch, `status` showed no under-replicated partition and `safe-to-stop` approved a node. After its SIGTERM, PUT and GET got 503 for at least 15 s.
  That run kept no node logs. The script then passed 122 times, once alone, and a shorter form 80 times. A race with the same output was later [forced and fixed](DISK-7-diverged-replica.md#a-leadership-transfer-bypassed-the-recovery).
- **ERASE-30, 1 of 7 runs.** `erase` printed nothing after `timeout --signal INT`, and the user was erased. `timeout` sends its signal twice, and a second signal ended the command.
  50 further interruptions all printed their message. The fault was then [forced and fixed](ERASE-30-unknown-outcomes.md#a-duplicate-signal).

### Adapted scripts

Six scripts stop in their setup on this release. Their adapted copies pass.

| Bug | Why the original stops | The copy |
|---|---|---|
| RESTORE-9 | It waits 80 s for the deletion of overwritten chunks, which did not happen with the continuous backup on and a storage node down. | Turns the continuous backup off |
| RESTORE-14 | It upgrades 0.3.0 by a rolling restart. | Starts from 0.5.0 |
| RESTORE-21 | The same | Restarts all nodes |
| RESTORE-59 | A restore is no longer accepted while a partition lacks a majority. | Kills the nodes after the acceptance. On 0.5.0 it loses 26 of 26 writes. |
| KEY-1, without a repository | The move of the seal store is refused. | Accepts the refusal, and still checks that no receipt is issued |
| KEY-4, with a hung repository | The erasure request gets 503. | Accepts that only if the erasure is pending and reads get 410 |

## Demo and archive

On ddebbec9 and 26a4b5b4, `make demo` and `make release` passed in a fresh clone. The README's quick start passed from the unpacked Linux archive, with an explicit `--endpoint-url` for `aws`.

At ddebbec9, 12 links were broken in the Linux archive, and 27 in the Windows archive, which lacked `journal`, `client`, `deploy` and the changelog. At e89e578b all 988 links resolve in each of the four archives.

## Rolling upgrade from 0.5.0

The cluster had 5 key nodes, 3 storage nodes, and 3 gateways behind HAProxy with the shipped configuration, without TLS. Clients never retried, and checked each response against a model, at a few hundred requests/s.
They sent PUT, GET, DELETE, copies, listings, and conditional and multipart uploads, during an erasure wave.

| Upgrade to | Requests | Failed | Wrong | Erasures | Slowest S3 request |
|---|---|---|---|---|---|
| ddebbec9 | 47,097 | 0 | 0 | 1,904 | 0.87 s |
| 19354ab0 | 55,606 | 0 | 0 | 2,152 | 0.44 s |
| 26a4b5b4 | 66,390 | **1** | 0 | 2,256 | 0.31 s |
| e89e578b | 77,966 | 0 | 0 | 3,184 | 0.11 s |

No request failed during the restart of a node. The one failure came at the reload of HAProxy with the new configuration, which closes idle client connections. In 60 further reloads 5 of 28,787 requests failed,
and with `option idle-close-on-response` none of 28,887. The shipped configuration now has that option. It acts in the process that stops, so the reload from 0.5.0's file can still fail a request, as the changelog says.

After the upgrade:

- Every object read back. All 1,187 sampled receipts, from before, during and after the upgrade, verified with both binaries and the trust file of 0.5.0.
- The backup of 0.5.0 verified, and restored all users after the loss of every storage disk. Erased users kept getting 410. The checker then reported over 900 wrong answers for the later writes, so it can fail.
- Both feeds, batches, RenameObject, quotas, KMS, restore points, `--rollback`, `trace`, `top` and `node maintenance` worked. The feeds, renames and quotas covered the objects of 0.5.0.
  Below cluster version 5, the feeds, batches, renames and quotas got 501.
- A hold of 0.5.0 stayed in force, and was released without its reference, as the changelog says.
