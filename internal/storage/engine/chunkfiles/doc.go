// Package chunkfiles stores blobs in files on the voters of their partition, as clusters below
// wire.ClusterVersion2 did. New blobs go to volumes. The package is needed to open old data, until
// every partition has moved its blobs there.
//
// The file chunks/PARTITION/HANDLE-INDEX.chunk holds one chunk. Each block checksum covers 64 KiB of the data, and
// unused ones are zero.
//
//	file = "SHREDCK" 0x01 user[16] blob_id[16] index:u32 length:u32
//	       block_checksum:u32 × 128  header_checksum:u32  data padding
//
// # Migration to volumes
//
// This release reads and repairs such files, but takes no new data in them. After an upgrade it moves the blobs while
// it serves:
//
//  1. Each partition commits that no upload to chunk files may begin.
//  2. Its leader uploads each blob to a volume, and commits the new reference in place of the old one. After a crash
//     the record has one or the other, and the unreferenced copy is deleted.
//  3. Each replica deletes the old files in its next reclamation pass. A download keeps them for 2 minutes after each
//     read.
//  4. The partition commits that it has finished. Only then may it split.
//
// Between two reclamation passes a node moves at most an eighth of its free space, or one blob.
// shredstore_storage_unmigrated_partitions reaches 0 on every node at the end. The move starts once a volume is open,
// which needs more free space than volumes leave; until then uploads of large objects get 503. A blob that is damaged
// on every replica holds its partition back until its object is replaced or deleted. The code for all this is in the
// files named chunkfiles*.
package chunkfiles
