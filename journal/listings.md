# Sorted listings over hashed names

## Problem

Storage orders a user's records by keyed hash. Scanning them for each page of 1,000 is quadratic: 500 scans of 500,000 records for one full listing.

## Options

| Option | Outcome |
|---|---|
| An encrypted sorted index in storage | Turns every PutObject into a read and a conditional write of a shared record. Rejected on paper. |
| Order-preserving encryption of names | Reveals their order and common prefixes to storage, against P5. |
| A sorted copy in the gateway, discarded when the user changes | Quadratic again under `aws s3 sync --delete`, which writes while it lists. |
| A sorted copy updated from the changes since its position | Chosen. One round trip per page, which also passes the fence. |

## What failed

A scan of several pages is not a snapshot: a version that moves between two records can appear twice or not at all. The index therefore repeats passes over the changes until one fits a single page.

When a window of names held only expired entries, the first version skipped to the window's end and rebuilt from there. The model test found that a name created before that point during the rebuild was missing from the page. The rebuild now starts from the query's own marker and leaves expired entries out.

## Speed

First page of a cold 500,000-object user. One cluster, with the gateways restarted on each binary in turn, three times, on a machine shared with other jobs. Later pages of 1,000 took 4 to 6 ms in every version.

| Version | First page |
|---|---|
| Scan, decrypt and insert in sequence | 4.1 to 4.8 s |
| Next storage page prefetched; four decrypting goroutines | 2.9 to 3.0 s |
| Entries sorted before their insertion into the tree | 1.5 to 1.8 s |

The last two binaries also had a 128 MiB heap ballast, whose share was not measured separately. Decryption was expected to dominate, with a key derivation per record, but it cost 3 µs per entry against 5 µs for B-tree insertion in random order, where each comparison misses the cache twice.

Before the sorting change, `bench --full-listing` took 8.3 and 11.4 s for about 520,000 objects, the client's XML parsing included. It was not measured again afterwards.

## Parallel ranges

The scan was still one page after another, and one core sorted. After its first page, a scan now takes the ranges of the keys' first byte four at a time, which needs no
change of the protocol. The sort uses up to eight cores, an entry's strings share one allocation, and the map is built at its final size. These were timed only together: the first
page of 500,000 objects of 1 KiB, on fresh clusters in turn, beside other jobs.

| Version | Values on disk only | Values in the page cache |
|---|---|---|
| Before | 2.86, 3.45, 3.15 s | 1.70, 2.15, 2.02 s |
| After | 2.77, 2.84, 2.22 s | 1.57, 1.38, 1.28 s |

The guess was 1.2 s from the disk. It was wrong: the storage node is the limit. It loads 600 MB of values to reach the summaries between them, and makes one system call per
summary. Keeping summaries in the index would remove both, but about double the index bytes of every write. That was not built.

Later pages are limited by the client: aws-sdk-go-v2 spent 18 of a page's 23 ms parsing XML. Encoding a page went from 0.69 to 0.74 ms to 0.24 to 0.28 ms (`BenchmarkEncodeObjectPage`,
three alternated runs), and an ETag's quotation marks are no longer escaped. All pages of 500,000 objects then took 8.2 s with the SDK and 5.1 s with `bench`, one run each.
Omitting the two checksum elements would save the SDK more, but S3 sends them.

## An index without pointers

An entry took about 300 bytes in a B-tree, so 2 million objects exceeded half of the default cache. Concurrent listings of different prefixes then each rebuilt the window, and took 58 s.
Entries now lie encoded in one byte slice, with two sorted slices of offsets, [mainly for the garbage collector](app-workload.md), and such a user fits.

One run on a busy machine, with 2 million objects and 16 concurrent listings of 10 keys: 5.8 s on a gateway without the index (9.3 s for the very first scan), and 1 to 7 ms afterwards.
A user who still does not fit gets a [directory](LOAD-15-listing-directory.md).
