package cli

import (
	"github.com/spf13/pflag"

	"github.com/harbornote/shredstore/internal/node"
)

func newStorageFlags(options *node.StorageOptions) *pflag.FlagSet {
	flags := new(pflag.FlagSet)
	flags.StringArrayVar(&options.BlobDirectories, "blob-dir", nil, "storage: directory for large objects; repeat it for each disk (default: blobs in --data-dir)")
	flags.BoolVar(&options.IsBlobsOnly, "blobs-only", false, "storage: hold large objects, but no partition")
	flags.BoolVar(&options.IsRecordsOnly, "records-only", false, "storage: hold partitions, but no large objects")
	return flags
}
