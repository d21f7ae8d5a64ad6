# Listings of a user who exceeds the listing cache

## Problem

Such a user was [indexed one window of names at a time](listings.md), and each other window cost a scan of all records. Eight clients that listed the 500 directories of
100,000 objects in random order, with a cache of 8 MiB, finished 151 of them in 63 s.

## Options

| Option | Outcome |
|---|---|
| Several windows, or better eviction | Rejected on paper: random prefixes still miss, and each miss scans everything. |
| Compress the entries | Rejected on paper: about three times as many fit, and the cost beyond that is unchanged. |
| Spill the sorted index to a disk or to storage | A gateway has no data directory, and a stored index needs its own erasure and repair. |
| Keep only where each range of names is stored | Chosen. About 12 bytes per object instead of 170. |

The records arrive in the order of a hash, so those that fit the window are a random sample of the names. Every 16th becomes the boundary of a segment, and the rest of
the same scan adds 8 bytes of each key to its segment. A listing asks storage for the records with the key prefixes of its segments, and then for the changes since the
directory's position. That makes it a snapshot without a lock on the directory.

A deletion does not reveal its name, so its prefix stays. A listing that finds many deleted records, or a segment that has grown, rebuilds its segments from its snapshot.
It must not do so once the directory has passed that snapshot, or a newer record would be lost; `TestDirectoryKeepsRecordsWrittenDuringRebuild` covers that.

## Result

Single runs on shared cores, with a client in Python:

| Index | Flat listing | 500 directories in random order |
|---|---|---|
| Windows | 3.8 s | 151 directories in 63 s |
| Directory | 1.8 s | 1.0 s |
| Directory, at a load average near 600 | 7.9 s | 6.0 s |
| The default cache, which holds all entries | 0.8 s | 0.8 s |

The costs: a page takes three round trips and decrypts its entries again. A page with a delimiter covers only about `max-keys` records, so it may hold few common prefixes.
The partition's leader sees which records share a range of names. The limit of about 35 million objects under the default cache is computed, not measured. Beyond it the
windows return.

## The first listing beside other requests

A first scan ran 16 decrypting goroutines and sorted on eight, in pages of 10,000 records. A busy gateway now gives it a quarter of its processors, in pages of 2,500, and an
idle one all of them. Beside 40,000 to 45,000 requests/s on 16 cores, with five processors per gateway, the first page of 500,000 objects then takes 3.0 to 4.5 s instead of 0.9 to 1.2.

| Build | Other requests over 50 ms during each listing |
|---|---|
| Before | 1,650; 2,060; 2,700; 2,590 |
| A quarter of the processors | 2,730; 3,060 |
| The same, after the storage nodes' background work was paced | 11,600; 340 |

Other jobs shared the disk, and seconds without a listing had up to 5,300 slow requests, so these counts prove no gain. In the first six, 5 to 48% of the slow requests
waited longest for the network stage. In the last two none did, and most waited for a sync.
