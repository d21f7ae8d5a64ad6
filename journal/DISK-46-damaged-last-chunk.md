# DISK-46: a damaged last chunk counted as a torn write

**Found by** an independent tester of the operator's tools.

**Symptom.** The newest chunk of a volume was damaged on all replicas while the nodes were stopped. GET answered 503, and the verdict was healthy.

**Cause.** A start took every damaged record in the last 4 MiB of a chunks file for a torn write, and freed it.

**Fix.** The list in the identity file that [DISK-42](DISK-42-files-missing-before-the-first-report.md) added holds the synced range of each such file. The probe writes it every second while the disk is in use,
and at a clean stop. A damaged record in that range counts as damaged.

**Rejected.** Storing the index at a clean stop would not cover a crash, and would delay the stop.

**Test.** `TestOnlyAnUnconfirmedLastRecordCountsAsTorn`.

**Cost.** 24 bytes for each such file in a write that the probe already makes.

**Limit.** Damage to a chunk of the last second before a crash still looks torn, and a record with a damaged header that no index covers is not seen at all. `damage list` names both.
