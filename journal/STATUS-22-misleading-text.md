# STATUS-22: small mismatches between the manual, the messages and the product

**Found by** independent testers of procedures and platforms.

**Fixed.**

- SIGHUP ended a node at once, without a log line. Every command now treats it as SIGTERM, except under `nohup` (`TestHangupStopsTheCommandGracefully`).
- The replacement of a key node lacked `node remove`.

**Open,** with no fix attempted yet:

- `bucket-defaults set` refuses a `Date` without a time, which the AWS CLI accepts. `TestKnownIssueDefaultRuleWithAPlainDateIsRefused` in test/simulation is expected to fail.
- `status` names `receipt verify --require-tpm`, a flag of `receipt trust`. `Delayed repair` does not mention a maintenance window.
- `node drain-disk` knows the default blob directory only as `blobs`. The manual does not say to stop a gateway before its removal.
- A reused `ClientToken` gets `IdempotentParameterMismatch`, where the SDKs expect `IdempotencyParameterMismatch`. An encryption context with U+FFFD is refused.
- The printed audit report has only the first 500 accounts of each table, and says so.
