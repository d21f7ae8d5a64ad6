# Leads about expiry, migration and recoveries

Testers and developers noted these. None was reproduced with a control.

| Lead | Evidence |
|---|---|
| `damage list` says "could not be checked" after the loss of all blob disks and of the blob's backup file | Seen once, for a minute |
| One user with 100 objects that always fail stops every run of `migrate` | True by reading, and unchanged. The run cannot tell that from an outage of the source. It names each object, exits with 1 and loses nothing, and `--file` leaves the user out. |
| `audit` may skip the files of returned replicas | No fault: `visitStoredPath` reads them. |
| A kill during the read of a TPM's endorsement key may leak its handles | By reading |
| With 16 gateways, the latency of a lasting overload rises to about 2 s | In a model of the admission code |
