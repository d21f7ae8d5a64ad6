package repository

import (
	"os"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The environment variables that give the key archive credentials of its own.
const (
	ArchiveAccessKeyVariable = "SHREDSTORE_ARCHIVE_ACCESS_KEY_ID"
	ArchiveSecretKeyVariable = "SHREDSTORE_ARCHIVE_SECRET_ACCESS_KEY"
)

// OpenKeyArchive is OpenCluster, with the archive's own credentials if either is set.
func OpenKeyArchive(location string, cluster wire.ClusterID) (Repository, error) {
	if IsDirectory(location) || os.Getenv(ArchiveAccessKeyVariable)+os.Getenv(ArchiveSecretKeyVariable) == "" {
		return OpenCluster(location, cluster)
	}
	return openBucket(location, ArchiveAccessKeyVariable, ArchiveSecretKeyVariable)
}

// GetControllerDirectory returns the prefix under which a cluster below
// wire.ClusterVersion3 keeps its policy and its removed nodes.
func GetControllerDirectory(cluster wire.ClusterID) string {
	return "controller/" + cluster.String() + "/"
}
