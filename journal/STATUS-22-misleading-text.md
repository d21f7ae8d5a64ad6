# STATUS-22: small mismatches between the manual, the messages and the product

**Found by** independent testers of procedures and platforms.

| Mismatch | Fix | Test |
|---|---|---|
| SIGHUP ended a node at once, without a log line. | Every command treats it as SIGTERM, except under `nohup`. | `TestHangupStopsTheCommandGracefully` |
| `bucket-defaults set` refused a `Date` without a time, which the AWS CLI accepts. | The gateway completes the date before it stores the document, so earlier releases can parse it. | `TestDefaultRuleTakesADateWithoutATime` |
| A reused `ClientToken` got `IdempotentParameterMismatch`, a code that the SDKs do not model. | RenameObject answers `IdempotencyParameterMismatch`. A batch keeps its code. | `TestTwoGateways/rename` |
| The printed audit report had only 500 unexplained accounts of each kind. | It has all. The other tables keep their limit. | `TestHTMLTablesAreBoundedUnlessUnexplained` |
| `status` named `receipt verify --require-tpm`, a flag of `receipt trust`, and `Delayed repair` omitted maintenance windows. | Both lines are corrected. | |
| The manual omitted `node remove` after a key node's replacement, and the stop of a gateway before its removal. | It has both steps. | |

**Kept, and now documented.**

- `node drain-disk` names a directory inside the data directory relative to that. The controller does not know the full path, and a match of its last part would drain the default disk for any mistyped path that ends in `blobs`.
- An encryption context with U+FFFD is refused. The Go SDK sends that for every invalid byte, so two different contexts would open each other's ciphertexts.

**Cost.** The report of a wrong list, in which every account is unexplained, grows with the list.
