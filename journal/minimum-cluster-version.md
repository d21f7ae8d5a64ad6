# The minimum cluster version is 4

**Problem.** About 100 comparisons with cluster versions 1 to 4 kept 0.3.0 and 0.4.0 working beside the current release. Each was a second path that only the
upgrade tests ran, and every new mechanism had to work on all of them.

**Decision.** Only 0.5.0 at version 4 may run beside this release. The controller commits version 4 before it answers any node, so no other node can observe a lower one.
A restart of all nodes opens the data of every release; `test/compatibility` has a stored cluster of each, and got that of 0.5.0 before anything was deleted.
The change deleted 538 lines of product code and added 181.

## How a starting node learns the cluster version

It must refuse before it changes a file, when it has no certificate, and 0.5.0 answers an unenrolled caller only with addresses and authorities.

| Option | Result |
|---|---|
| Enroll, then read the placement, as `checkMigration` did | Rejected. The credentials file is saved by then, which an upgrade test once saw as a changed file. |
| Read the version from the node's own files | Rejected. Gateways have none, and opening a database changes it. |
| Offer only version 3 in the handshake, and call a discovery method | Chosen. A key node of 0.5.0 refuses the call exactly if its cluster has reached version 4. |

One refusal suffices, because the version never decreases. Otherwise an outdated key node that the cluster has locked out would block every start.
The check passes if no key node answers, since that is a restart of all nodes. So it misses an operator who stops all nodes of a cluster below version 4, and then starts a mix of releases.

## What stays

- Gates in log replay, `InitialVersion` checks, and the readers of old formats.
- One gate in the key service, which replaced 22 checks of the version in its own state. That version follows the controller's, by up to a second after a restart of all nodes.
  The key leader cannot raise it by itself: a recovered controller accepts the untagged policy files of 0.2.0 only while the key service shows version 1, and
  needs an open root to verify tagged ones. So below version 4 a term answers only those calls, and writes the key archive, whose formats keep their checks.

## The first mixed cluster

The promise checker's rolling upgrade from 0.5.0 failed at its first step: a gateway of 0.5.0 refuses the new field `check_only`, so `node safe-to-stop --check-only`
failed until the gateways, which come last, were upgraded. The client now repeats the request without the field, which is equivalent below version 5.
