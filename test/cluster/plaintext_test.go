package cluster

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const marker = "zq7marker9xk"

// listEncodings returns secret as it appears raw, in hexadecimal, and inside
// base64 text at each alignment.
func listEncodings(secret []byte) [][]byte {
	encodings := [][]byte{secret, hex.AppendEncode(nil, secret)}
	for offset := range 3 {
		aligned := secret[offset:]
		encodings = append(encodings, base64.StdEncoding.AppendEncode(nil, aligned[:len(aligned)/3*3]))
	}
	return encodings
}

// findFiles returns the files under roots whose path or content has a pattern.
func findFiles(t *testing.T, patterns [][]byte, roots ...string) (paths []string) {
	for _, root := range roots {
		harness.RequireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			for _, pattern := range patterns {
				if bytes.Contains(content, pattern) || strings.Contains(path, string(pattern)) {
					paths = append(paths, path)
					break
				}
			}
			return err
		}))
	}
	return paths
}

// storeMarkedObjects returns the digests of the bodies, which are user data too.
func storeMarkedObjects(t *testing.T, client harness.S3Client, userID string) (digests [][]byte) {
	for name, size := range map[string]int{"note-" + marker: noteBytes, "photo-" + marker: photoBytes} {
		body := bytes.Repeat([]byte(marker), size/len(marker))
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &userID, Key: &name, Body: bytes.NewReader(body), ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
			Metadata: map[string]string{marker: marker}, ContentType: new("text/" + marker), Tagging: new(marker + "=" + marker),
		})
		harness.RequireNoError(t, err)
		etag, checksum := md5.Sum(body), sha256.Sum256(body)
		digests = append(digests, etag[:], checksum[:])
	}
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &userID, Key: new("upload-" + marker)})
	harness.RequireNoError(t, err)
	_, err = client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: &userID, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader(marker),
	})
	harness.RequireNoError(t, err)
	_, err = client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &userID})
	harness.RequireNoError(t, err)
	return digests
}

func TestNoUserDataReachesFilesOrLogs(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{ExtraArguments: map[wire.Role][]string{
		wire.RoleKey: {"--log-level", "debug"}, wire.RoleStorage: {"--log-level", "debug"}, wire.RoleGateway: {"--log-level", "debug"},
	}})
	client := cluster.NewS3Client(0)
	patterns := listEncodings([]byte(marker))
	for _, userID := range []string{"live-" + marker, "erased-" + marker} {
		cluster.CreateUsers(userID)
		for _, digest := range storeMarkedObjects(t, client, userID) {
			patterns = append(patterns, listEncodings(digest)...)
		}
	}
	cluster.RunCLI("backup", "create")
	cluster.EraseUsers("erased-"+marker, "unknown-"+marker)
	for _, userID := range []string{"live-" + marker, "erased-" + marker, "missing-" + marker, "INVALID-" + marker} {
		if _, err := client.Get(t.Context(), userID, "missing-"+marker); err == nil {
			t.Errorf("reading a missing object of %s succeeded", userID)
		}
	}
	for _, node := range cluster.ListNodes(wire.AllRoles) {
		node.Kill()
		if paths := findFiles(t, listEncodings([]byte(cluster.AccessKey.Secret)), node.DataDirectory, node.LogFile); paths != nil {
			t.Errorf("the secret access key is in %v", paths)
		}
	}

	control := filepath.Join(cluster.Directory, "control")
	harness.RequireNoError(t, os.WriteFile(control, base64.StdEncoding.AppendEncode(nil, []byte("x"+marker+"y")), 0o600))
	if paths := findFiles(t, patterns, cluster.Directory, cluster.SealDirectory); len(paths) != 1 || paths[0] != control {
		t.Errorf("files with user data = %v, expected only the control file", paths)
	}
}
