# LOAD-13: a busy gateway closed a slow request without its 400

- **Found by** two failures of `TestSlowRequestsTimeOut` on a loaded machine. 0.4.0 has the same code.
- **Cause:** writes failed one sampling interval after reads, so a handler that ran later than that could not send `RequestTimeout`.
- **Fix:** only a write that blocks is interrupted.
- **Wrong guess:** that the test sent its first byte too late. A longer timeout in the test did not help, and was reverted.
- **Test:** `TestBusyServerStillReportsTheTimeout` in internal/gateway/s3api.
- **Cost:** none.
