package backup

import (
	"crypto/rand"
	"net"
	"os/exec"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/backup/repository/repositorytest"
	"github.com/harbornote/shredstore/test/harness"
)

// startS3Server runs MinIO on loopback, exports its credentials to the processes
// that the test starts, and returns the URL of a repository in it.
func startS3Server(t *testing.T) string {
	executable, err := exec.LookPath("minio")
	if err != nil {
		t.Skip("minio is not on PATH; `make test` installs it")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireNoError(t, err)
	address, accessKey, secretKey := listener.Addr().String(), "backup-test", rand.Text()
	harness.RequireNoError(t, listener.Close())
	server := exec.CommandContext(t.Context(), executable, "server", "--quiet", "--address", address, t.TempDir())
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
	}
	harness.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	s3Client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1"})
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "MinIO has the bucket", func() error { return s3Client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) })
	t.Setenv(repository.AccessKeyVariable, accessKey)
	t.Setenv(repository.SecretKeyVariable, secretKey)
	return "s3://backups/cluster-1?endpoint=http://" + address
}

func TestS3RepositoryMeetsContract(t *testing.T) {
	repositorytest.CheckContract(t, startS3Server(t))
}

func TestBackupToS3(t *testing.T) {
	d := startDataset(t, startS3Server(t), 12)
	d.putObject(d.userIDs[0], "video", 20<<20)
	d.createBackup()
	d.createBackup("--full")
	d.putPhotos(d.userIDs[:3])
	backup := d.createBackup()
	d.eraseUsers(d.userIDs[1])
	if pruned := d.runJob("prune", "--yes", "--keep-last", "1"); pruned.Result.DeletedBytes < 20<<20 {
		t.Fatalf("prune result = %+v", pruned.Result)
	}
	d.RunCLI("backup", "verify", "--decrypt")
	d.wipeStorageNodes(3)
	d.restoreAndCheck(backup)
}
