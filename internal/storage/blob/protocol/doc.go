// Package protocol holds the rules by which a replica of a volume acknowledges,
// copies and destroys chunks. It is deterministic and performs no I/O, and the
// simulator in test/blobs runs the same code as a node.
//
// The content of a replica is a set of chunks and the latest decision about each upload.
// A deletion overrides its chunks, and an adoption overrides earlier deletions. Two
// replicas merge by taking the later decisions, and the union of the remaining chunks.
//
// A chunk that a replica lacks never counts as deleted.
//
// # Adoption
//
// A restore of lost records adopts the chunks that have survived instead of copying them. A deletion from the lost
// partition may still be on its way, or lie on a disk that is away. So each decision has a stamp: the partition's
// incarnation, and then the revision of its entry for the upload. A deletion without a stamp is the oldest, and a
// deletion follows an adoption with the same stamp.
//
//  1. The partition commits the adoption, which opens the upload. It refuses a fenced user, and an upload that it
//     owns or has declared dead.
//  2. Each replica that has the chunks syncs the adoption, and ignores earlier deletions from then on. It then reads
//     the chunks, checks their user, blob and checksums, and acknowledges.
//  3. With a majority in each of the blob's volumes, the restored record refers to the old chunks. Otherwise the blob
//     is copied under a new upload ID, and the same commit releases the old one.
//  4. Repair copies adoptions as it copies deletions. A replica that had already deleted the upload copies its chunks
//     again.
//
// An adoption that no commit takes expires without deleting anything, so an interrupted restore can adopt the chunks
// again.
//
// # States of a volume
//
// The invariant is that each acknowledged chunk or deletion is on a majority of the volume's members. Each request
// names the volume's generation, and a replica acknowledges it only if that is still the generation it knows after the
// sync. A replica that has answered at one generation therefore acknowledges nothing more at an earlier one.
//
//  1. Open. The controller keeps one volume open for each writable disk. A volume takes no space until its first
//     chunk. A disk that has been silent for 2 s gets no new volume. When a zone returns, the volumes that were
//     opened without it are replaced once no node has returned for 2 s, or after 10 s.
//  2. Paused. Gateways choose other volumes, and running uploads finish. A volume is paused when it is full, or while
//     a member is down and another volume can offer three copies. It opens again if that member returns.
//  3. Sealed. The next generation accepts no chunks. A lost volume is sealed at once. Each member copies what it
//     lacks from the others, and is complete once it has done so from a majority. A healthy volume that is less than
//     half full is opened again in place of a new one, so deletions and restarts do not add volumes. Volumes are
//     never merged. The size of a full volume follows the live bytes, so after mass deletions their number is still
//     about that of a fresh cluster on the same disks. Removing disks does not lower it.
//  4. Moved, any number of times. A new generation names an incoming disk, which copies from a majority and reads its
//     copy back. Deletions meanwhile need a majority both with and without it. The following generation makes it a
//     member.
//  5. Handed off. The replaced replica removes its files only after all three members have confirmed to it that they
//     hold each of its chunks and deletions. If they lack any, they copy those first.
//  6. Retired. Once three complete members report that every chunk is deleted, the files go. Missing files are no
//     such report. A replica that still has a chunk keeps it, and the controller relearns the volume from it. If the
//     chunk had been deleted while that disk was away, the sweep deletes it again.
//
// A volume is full at 1/64 of the mean disk's bytes or 1/16,384 of all bytes, whichever is more, between 64 MiB and 16
// GiB, or at 262,144 chunks.
package protocol
