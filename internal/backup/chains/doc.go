// Package chains reads and prunes repository format 1, that of releases 0.1.0 and 0.2.0.
//
// A backup names one layer per partition. A layer is an export stream with the chunks
// of its blobs, split into parts, plus an index file. It is either full or holds the
// changes since its parent.
//
// The format has checksums but no authentication, which `backup list` says. Once a backup of the current format
// exists, only the old backups that it lists are accepted. The rolling verification skips them. A restore reads the
// whole partitions of its users, and stops in a partition at its first damaged file.
package chains
