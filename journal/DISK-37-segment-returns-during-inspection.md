# DISK-37: a log segment that returned during an inspection was not noticed

- **Found by** one failure of `TestRetiredStoresResumeOnceTheirFilesAreComplete` on a loaded machine. Two nodes kept their complete stores retired, and every partition stayed unavailable.
- **Cause,** inferred from the logs and the code: opening a store changes its files, so the node takes their fingerprint after a failed inspection. A segment that was put back in between counted as already inspected.
- **Fix:** the node inspects the store again if another file has taken a segment's name meanwhile.
- **Test:** `TestOnlyAReplacedSegmentIsReportedAfterAnInspection` covers the detection. The race itself was not reproduced.
- **Cost:** one listing of the log directory for each inspection.
- **A missed trigger:** a segment that was added or overwritten in place during an inspection could not be told from the inspection's own changes. The node now verifies the log before and after, and inspects
  the store again if it has become complete. That reads the replayed log up to twice more. A timer was rejected, because each inspection restarts the node's replicas.
  `TestSegmentThatIsAddedOrOverwrittenDuringAnInspectionIsReported` covers the detection.
- **Limit:** a file of the index that returns during an inspection needs a restart of the node, or any later change of the files.
