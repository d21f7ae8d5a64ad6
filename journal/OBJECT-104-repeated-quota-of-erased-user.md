# OBJECT-104: two inexact answers to a quota and a rename

**Found by** an independent tester of clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A quota for an erased user got 410, and its repetition 409. | The gateway stored every refusal as a conflict or an absence. | It stores none for an erased user, since every attempt finds that. | `TestEveryAttemptOfAQuotaFindsItsUserErased` |
| RenameObject ignored `x-amz-copy-source`, and removed the source. | It never read the header. | It answers 400. | `TestTwoGateways/rename` |
