// Package chunkcache keeps the ciphertext of frequently read chunks in a gateway's
// memory. A chunk never changes, so nothing is invalidated: a reader learns from
// the object's record, through the fence, which chunks it may ask for.
//
// A gateway keeps the ciphertext of a chunk that it has read twice in full within about 2,000 uncached chunk reads.
// --chunk-cache-bytes (default 1 GiB) bounds the cache and scales that count; 1 turns it off. Eviction is by least
// recent use.
//
// Every download first reads the object's record from the leader, so it is linearizable, passes the user's fence and
// needs the user's key. Only a download of at most 8 chunks uses the cache. A longer one passes the fence again with
// each chunk. A chunk is cached only after all of it has been authenticated. An erased user's chunks stay until they
// are evicted; their key no longer exists.
package chunkcache
