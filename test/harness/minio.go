package harness

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// MinIORegion is not the default of S3 clients.
const MinIORegion = "eu-north-1"

// StartMinIO runs MinIO on loopback with one empty bucket, and returns its address.
func StartMinIO(t testing.TB, accessKey, secretKey, bucket string) string {
	executable, err := exec.LookPath("minio")
	if err != nil {
		testutil.SkipOutsideCI(t, "minio is not on PATH; `make test` installs it")
	}
	// Another socket can take the port before MinIO binds it.
	const maxAttemptCount = 3
	for range maxAttemptCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		RequireNoError(t, err)
		address := listener.Addr().String()
		RequireNoError(t, listener.Close())
		if err = startMinIOAt(t, executable, address, accessKey, secretKey, bucket); err == nil {
			return address
		}
		t.Log(err)
	}
	t.Fatalf("MinIO exited in %d attempts to start it", maxAttemptCount)
	return ""
}

// startMinIOAt returns an error with the server's output if it exits before it has created bucket.
func startMinIOAt(t testing.TB, executable, address, accessKey, secretKey, bucket string) (exitError error) {
	server := exec.CommandContext(t.Context(), executable, "server", "--quiet", "--address", address, t.TempDir())
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey, "MINIO_SITE_REGION=" + MinIORegion,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
	}
	var result error
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		output, err := server.CombinedOutput()
		result = errors.Join(fmt.Errorf("MinIO at %s exited with the output %q", address, output), err)
	}()
	t.Cleanup(func() { <-exited })
	s3Client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: MinIORegion})
	RequireNoError(t, err)
	WaitUntil(t, "MinIO has the bucket", func() error {
		select {
		case <-exited:
			exitError = result
			return nil
		default:
		}
		err := s3Client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{})
		if minio.ToErrorResponse(err).Code == "BucketAlreadyOwnedByYou" {
			return nil // An attempt during MinIO's start has failed after creating it.
		}
		return err
	})
	return exitError
}
