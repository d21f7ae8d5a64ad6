package backup

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestNewBaseOfTheKeyArchiveDeletesTheVersionsOfReplacedFiles(t *testing.T) {
	t.Parallel()
	address := startS3Server(t)
	bucket := testutil.RequireValue(minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(os.Getenv(repository.AccessKeyVariable), os.Getenv(repository.SecretKeyVariable), ""), Region: harness.MinIORegion,
	}))
	harness.RequireNoError(t, bucket.EnableVersioning(t.Context(), "backups"))
	cluster := harness.Start(t, harness.Options{
		KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2, BackupRepository: "s3://backups/cluster-1?endpoint=http://" + address,
	})
	for index := range 3 {
		cluster.CreateUsers(fmt.Sprint("user-", index))
		cluster.RunCLI("key-service", "confirm-archive", "--yes", "--token-file", cluster.ListNodes(wire.RoleKey)[0].GetFlag("--token-file"))
	}
	harness.WaitUntil(t, "the bucket stores one base", func() error {
		manifests := map[string]bool{}
		for version := range bucket.ListObjectsIter(t.Context(), "backups", minio.ListObjectsOptions{Prefix: "cluster-1/keys/", Recursive: true, WithVersions: true}) {
			if harness.RequireNoError(t, version.Err); strings.Contains(version.Key, "/manifest-") {
				manifests[version.Key] = true
			}
		}
		if len(manifests) != 1 {
			return fmt.Errorf("manifests with a version = %v, expected 1", manifests)
		}
		return nil
	})
}
