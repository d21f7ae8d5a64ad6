# Expiry by the current rules

Replaced in 0.6.0 by [committed expiry](committed-expiry.md).

## Problem

[A stored expiry time](lifecycle-expiration.md) outlived its rule. A removed default went on deleting until the sweep reached each user, which takes
about 27 hours for 40 million users. The time was also stored twice, in the index and in the encrypted summary, and a restore could change only the first.
So a restored version vanished again by a removed rule, and restored trash never expired. Each rule change rewrote whole records, which a hold then retained.

## Options

| Option | Outcome |
|---|---|
| Stop all deletion while a sweep runs | Rejected: gateways would still hide the objects, and a failed change of one bucket's rules has no sweep. |
| One mark per user: "evaluated up to this change" | Rejected: storage nodes keep user state in memory, and it would be needed for all 40 million. It cannot describe one restored object either. |
| Each expiry names its rules' generation | Chosen. Only records that expire or were restored pay for it, about 20 bytes. |

A generation was first a counter. After a recovery of the key service a counter can repeat, and then makes an old time valid again, so it is the time of the
change. Seconds were too coarse: several changes in one second pushed the generation into the future, and an overdue rule counts from there.

The bucket's and the defaults' generations are both stored. Their maximum would be shorter, but a gateway that has not heard of new defaults would then label an
old default's time with a newer change of the bucket.

## What had to follow

- The time of an implicit delete marker moved out of the ciphertext, so a rule change only replaces index entries. The earlier journal feared that this would race
  compaction. It does not, because a value keeps its address.
- An implicit marker used to vanish with the version below it, which let an older version return. Keeping the record would have kept an expired photo for ever.
  Storage now drops only the value and the blobs, and deletes the record after the last older version. Two index entries can then share an address with
  different lengths, so compaction copies the longer one.
- A storage node that is cut off from the controller must not act on old defaults. It asks for their history after it has read its clock.
- A restored record cannot be evaluated where it is restored, because storage nodes have no key. Reads evaluate it, and one sweep stores the result. That sweep first ran after the 7 days, which was [too late](model-test.md).

## Limits

An object that only a read has found expired comes back if the rule is removed before the sweep arrives. Until the sweep, a restore also counts it as existing.
A history keeps 64 generations, and an expiry from an older one is evaluated afresh, so the times of expired records are [fixed before that](OBJECT-31-dropped-generation.md).
