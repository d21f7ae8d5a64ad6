// Package keytree implements the tree of wrapped keys that makes one user's key
// erasable: a trie over the bits of a subject, in which each node's
// key wraps its children. Removing a user gives every node on its path a fresh
// random key, so the user is reachable only from earlier roots. A deepening adds a
// level, a few leaves at a time; a user's path only ever grows.
//
// Every replica has a Tree, which checks and commits updates without any key.
// The leader unlocks it with the root to get a Keyring, which looks up user keys
// and builds updates. The package performs no I/O except through Store.
//
// # Shape
//
// User keys are wrapped by a tree of node keys, with fan-out 4 and at first 2^22 leaves; an old cluster may have
// fan-out 16 and 2^20 leaves. The tree deepens as the users grow.
//
// # Deepening
//
// A removal rewraps every user of its leaf, so the leader adds a level by itself at 101 million users, and another at
// 403 million. A tree of fan-out 16 gets only the first. "serve --expected-users N" on the key nodes does it ahead of
// a growth to N users. It needs cluster version 5, and cannot be undone. status and shredstore_key_tree_depth show the
// progress.
//
//  1. A boundary in the root record divides the leaves into those that are split and those that are not.
//  2. An epoch rotates the paths of the next leaves, gives each leaf children with random keys, rewraps its users
//     under them, and advances the boundary. Every member checks that the users are the same.
//  3. A new leader or a recovered key service resumes from the committed boundary.
//
// User keys, ciphertext and receipts do not change. A user's earlier wrappings are under nodes of the longer path, all
// of which the user's removal rotates, and audit tries each of those nodes.
//
// An epoch of at most about 256 KiB follows every 50 ms, and a sign-up in its leaves waits for it. The interval grows
// to 500 ms during a wave of erasures or while a member lags, and the deepening pauses while the key archive is
// behind. docs/capacity.md has its duration and cost.
package keytree
