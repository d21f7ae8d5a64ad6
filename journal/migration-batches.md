# Migrating in batches

`migrate` found its users by listing the source. A user who had deleted every object had no prefix there, so `--sync` kept the objects and `--check` passed.

| Option | Why not, or why |
|---|---|
| Empty every user of the cluster who is absent from the source | Destroys the users of another source, and those who signed up on the cluster |
| Report every such user, and delete nothing | `--check` could never pass in a cluster with other users |
| A local state file | Many processes on many hosts would have to share it |
| **A bucket tag with a hash of the user's source prefix** | Chosen: positive evidence, stored where the objects are. It costs one read for each user in each run, and one write |

The first idea was to hash only the source's bucket and prefix. A user copied under `--map` would then have looked emptied to a later run without the map, because the prefix named after the user ID does not exist. The hash covers the user's own prefix.

Batches add a hazard of their own: after a batch has switched, its prefixes may be deleted from the source, and a `--sync` without `--file` would take that for users who deleted everything. A run with `--file` therefore marks the tag, and only another such run empties those users.

An ETag that looks like an MD5 and does not match may be a corrupt read or an opaque ETag. Falling back at the first mismatch would lose the ETag of a multipart object after one bad read, so the fallback, which compares two reads, starts at the second.
