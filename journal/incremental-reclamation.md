# Reclamation that costs what changed

Each pass scanned the whole index: 25 s at 30 million records, even to free one segment.

| Option | Outcome |
|---|---|
| Look up the old entry at each overwrite | Rejected on paper: a cold index read on every replica |
| A list of keys in each file, looked up when it is copied | Rejected on paper: 35,000 random lookups for each segment, a new format, and no exact live bytes |
| Compare two snapshots for the changed users, and keep the references to each file | Chosen |

Every change of the index is an ingested table, so the table's writer records the changed users. In the test, freeing a segment reads the 40 entries
of one user out of 20,020.

The references are not durable. No crash can make them disagree with the index, and no format changes, but the first pass after a start still reads everything.
They raise the modelled disk use from 1.57 to 1.59 bytes per live byte. The unit is a user, so one change to a user with millions of objects reads all of that user's entries.
