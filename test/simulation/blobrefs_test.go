package simulation

import (
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/partition/offline"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// readDeviceVersions reads every listed version of the users of newDevice, as the load does for its own users.
func (c *cluster) readDeviceVersions() {
	ctx, s3Client := c.t.Context(), c.newS3Client(0)
	for _, userID := range c.deviceUserIDs {
		c.waitUntil("every version of "+userID+" is readable", func() error {
			listing, err := s3Client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &userID})
			if code := harness.GetErrorCode(err); code == "UserErased" || code == "UserSuspended" {
				return nil
			}
			for index := 0; err == nil && index < len(listing.Versions); index++ {
				var output *s3.GetObjectOutput
				version := listing.Versions[index]
				if output, err = s3Client.GetObject(ctx, &s3.GetObjectInput{Bucket: &userID, Key: version.Key, VersionId: version.VersionId}); err == nil {
					_, err = io.Copy(io.Discard, output.Body)
					_ = output.Body.Close()
				}
			}
			return err
		})
	}
}

// blobRefChecker implements offline.StoredDataVisitor.
type blobRefChecker struct{}

func (blobRefChecker) VisitChunk(storageapi.ChunkID, []byte) error { return nil }

func (blobRefChecker) VisitRecord(_ wire.StorageID, record storageapi.Record) error {
	if record.IsMissingBlobs() {
		return fmt.Errorf("the record at revision %d was written without the BlobRefs of its body", record.Revision)
	}
	return nil
}

// checkBlobRefs requires that no log has a write of a record without its BlobRefs. No node may be running.
func checkBlobRefs(t *testing.T, directory string) {
	testutil.RequireNoError(t, offline.VisitStoredData(filepath.Join(directory, machinesDirectory), blobRefChecker{}))
}
