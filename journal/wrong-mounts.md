# Mounts that change under a running node

## Problem

The tests of wrong mounts renamed a directory, and mostly while the node was stopped. `test/mounts` instead runs each fault (missing, empty, another node's,
another role's, another cluster's, read-only, rolled back) on each mount, with bind mounts, at start and while running, on one node and on all. It then
tests what `status` and `safe-to-stop` claimed, restores the original mounts, and requires every acknowledged object.

The worst result was a loss of all data without any disk failing. An old copy was mounted over each running storage node's data directory, and removed again.
Each node noticed within a second and closed its store. But closing flushes the index, which created a table by path, in the copy, and recorded it in the
manifest through an open descriptor, in the original. All three originals were then corrupt. Key nodes did the same. They also wrote `key-node.json`
by path, over another node's, and destroyed a seal key on the strength of that write, so that their own directories counted as old copies afterwards.

## Options

| Option | Result |
|---|---|
| Probe the path more often | The flush at closing always comes after the detection. |
| Exit at once, without closing | A flush or a record in the second before the detection does the same damage. |
| Check the path before each write | Pebble and the log create files in many places, and the check races the mount. |
| `os.Root` everywhere | Pebble needs a `vfs.FS`, and the log, the packs and the controller each take a path. |
| Change the working directory | It is global to the process, and other flags may be relative. |
| **Give the roles `/proc/self/fd/N` as their directory** | Two call sites. The probe still watches the real path. Errors name files by the descriptor. |

Only the last was built. It needed one more change: a repository synced the lexical parent of its root, which would be a directory of procfs.

Blob directories keep their real paths, because a disk is meant to be replaceable under a running node, and they passed every case.

## Other findings

- A key node started on a storage node's directory, and the reverse, since each role looked only for its own files. The name in `credentials` now decides.
- An idle node with a read-only seal store read it back successfully, but could neither cosign nor restart.
- `status` named the last backup from memory, also after the repository had been emptied or rolled back.
- pflag keeps the last of two values, and takes the next argument as a value even if that is a flag. `erase a --reference $UNSET --dry-run --yes` erased the
  user, and `reconcile --file a --file b` succeeded without reading `a`.

A wrong guess: hosts that alone see an old copy of the repository, with its marker, were expected to produce a complete backup with missing files. The read-back of each index
stops that.

## DISK-50: the original stayed refused after a wrong mount

**Found by** the long matrix of `test/mounts`.

**Symptom.** An empty disk was mounted over a blob directory, and removed again. The original was then refused as "not mounted". On all nodes at once, its objects stayed unreadable.

**Cause.** The wrong disk had registered its mount point. From then on the history equals that of [DISK-13](DISK-13-empty-mount-point.md): a right disk is missing, and the used directory below it must take no uploads. No rule can accept one and refuse the other.

**Fix.** The node prevents that state. It records whether a directory holds chunks, and refuses a disk that is mounted over them, unless that is a current copy. That also stops a late mount from hiding the only copies of acknowledged chunks.
The record now names paths in the data directory relative to it. A disk inside a data directory that has moved is thus missed at the first start, where its empty mount point took uploads.
It also has the sequence at which a disk arrived, so the directory that it was copied from is refused without the controller's watermark.

**Test.** `TestMountOverAUsedDirectoryIsRefused` and `TestMovedDataDirectoryRemembersTheDiskInsideIt` in internal/storage/blob, and the long matrix.

**Cost.** Every node with blobs writes `blob-mounts.json`. An operator who empties a used directory while the node is stopped, and mounts a new disk over it, must give that disk another `--blob-dir`.

**Limit.** A mount over the whole data directory hides the record too, and must be accepted, because that is how its disk is replaced.
