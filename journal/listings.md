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
