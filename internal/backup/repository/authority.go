package repository

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func getAuthorityName(cluster wire.ClusterID) string { return "authority-" + cluster.String() }

// WriteAuthorities stores chain, the first certificates of the authority of cluster. They are not secret.
func WriteAuthorities(ctx context.Context, files Repository, cluster wire.ClusterID, chain [][]byte) error {
	encoded, err := EncodeDocument(chain)
	if err != nil {
		return err
	}
	return files.Put(ctx, getAuthorityName(cluster), encoded)
}

// ReadAuthorities returns the chain of WriteAuthorities without verifying its signatures. It may fail with wire.ErrNotFound.
func ReadAuthorities(ctx context.Context, files Repository, cluster wire.ClusterID) (chain [][]byte, _ error) {
	encoded, err := files.Get(ctx, getAuthorityName(cluster))
	if err == nil {
		err = DecodeDocument(getAuthorityName(cluster), encoded, &chain)
	}
	return chain, err
}
