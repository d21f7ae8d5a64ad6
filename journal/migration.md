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
