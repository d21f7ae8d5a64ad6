# K4: a node exited if a full disk refused a write of Pebble's manifest

**Found by** the fault tests.

**Symptom.** A key node whose disk was full at that write exited, and needed its supervisor.

**Cause.** Pebble calls `Fatalf`, which must not return, while it holds its locks.

**Fix.** The key database reserves space for its manifest, with the code that [storage nodes use](DISK-14-exit-on-nearly-full-disk.md). If the reserve cannot grow, the node closes its replica and opens it again once there is space.

**Test.** `TestFullDiskDoesNotEndTheProcessAtAWriteOfTheManifest` in internal/keyservice/database. The earlier test refused any operation on the manifest, even within its allocated space, which a full disk does not.

**Cost.** 1 MiB of disk, and a key node opens its database only with that much free.

**Limit.** An I/O error at that write still ends the process, as does a full copy-on-write filesystem, on which a reservation guarantees nothing. `Fatalf` leaves no other way.
