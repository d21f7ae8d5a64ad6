package harness

import (
	"net"
	"os/exec"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// MinIORegion is not the default of S3 clients.
const MinIORegion = "eu-north-1"

// StartMinIO runs MinIO on loopback with one empty bucket, and returns its address.
func StartMinIO(t testing.TB, accessKey, secretKey, bucket string) string {
	executable, err := exec.LookPath("minio")
	if err != nil {
		t.Skip("minio is not on PATH; `make test` installs it")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	RequireNoError(t, err)
	address := listener.Addr().String()
	RequireNoError(t, listener.Close())
	server := exec.CommandContext(t.Context(), executable, "server", "--quiet", "--address", address, t.TempDir())
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey, "MINIO_SITE_REGION=" + MinIORegion,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
	}
	RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	s3Client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: MinIORegion})
	RequireNoError(t, err)
	WaitUntil(t, "MinIO has the bucket", func() error { return s3Client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) })
	return address
}
