# Splitting one bucket into users

## Problem

A bucket with `users/ID/` prefixes must become one bucket for each user, with metadata and tags, and the copy must be resumable and verified.

## Options

| Option | Outcome |
|---|---|
| rclone | Its S3 backend (1.73) has no option that copies tags, and it does not check that two prefixes map to different users. |
| minio-go, which the binary already links | It refuses bucket names under three characters, which are valid user IDs. |
| The AWS SDK for Go | It would add a large dependency to the process that holds keys, for one command. |
| Plain HTTP with the project's signer | Chosen. Headers pass through unchanged, which is what a migration needs. |

## Resuming without state

| Way to tell that an object is done | Outcome |
|---|---|
| A checkpoint file | It would be a plaintext list of names, and says nothing about the cluster. |
| The source's ETag in extra metadata | It changes what the app reads, and can exceed the 2 KiB limit. |
| Modification times | An object that changes between the read and the write would look current. |
| Equal ETags in both listings | Chosen. Multipart objects are copied part by part so that this holds for them too. A repeated run over 100,000 objects takes 2.8 s, against 39 s for the copy. |

An object that differs may be an old copy or the app's new write, and nothing tells which. So the default reports it, and only `--sync` replaces it.

## Speed

From MinIO into a local cluster, at the default `--concurrency` of 64. One object in 200 has 1 MiB and the others 1 KiB, each with metadata and two tags. Measured with `SHREDSTORE_LONG_TESTS=1 go test ./test/migration -run Large -v`, on a 32-core Xeon that other work overloaded (load average about 100):

| Run | 1,000 objects, 10 users | 100,000 objects, 901 users |
|---|---|---|
| First copy | 0.65 s | 39 s |
| `--check` | 0.49 s | 27 s |

A repeated copy compares each existing object as `--check` does.
