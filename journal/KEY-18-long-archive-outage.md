# KEY-18: the archive does not open after a repository outage of 12 hours (not fixed)

- **Found by** an independent tester of the key service. An erasure waited 13 hours for the repository and got its receipt. All key data directories were then lost before the repository returned, and `recover` refused the archive.
- **Cause:** after 12 hours, members destroy their older seal keys without waiting for the archive.
- **Why no fix exists:** the unreachable archive holds the erased user's wrapped key, and cannot be changed. A receipt promises that no old copy and no later seal store together yield that key, and it is due within 24 hours. So the stores must lose the ability to open that archive's root. To keep only the other users, they would need the keys of every subtree beside each erased path: up to 33 for one user, while a store has two slots for keys. After the loss of the data directories, those stores and that archive are all that remains.
- **Rejected:** waiting for the archive breaks the deadline. A fallback location can be unreachable in the same way.
- **What limits it:** the archive opens again once the leader has caught it up. During the first 12 hours, an operator can move it with `--key-archive` and `confirm-archive`.
