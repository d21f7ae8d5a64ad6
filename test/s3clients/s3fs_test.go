package s3clients

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// fileCommands run with the source directory as $1 and the mount point as $2.
const fileCommands = `
cp -pr "$1" "$2/copied"
mv "$2/copied" "$2/moved"
mkdir "$2/extracted"
tar -C "$1" -c . | tar -C "$2/extracted" -x
echo draft > "$2/note.txt"
sed -i s/draft/final/ "$2/note.txt"
# s3fs copies a file of this size in parts.
head -c 30000000 /dev/zero > "$2/large"
chmod 640 "$2/large"
mv "$2/large" "$2/renamed"
rm -r "$2/extracted/a"
`

// mountBucket returns a mount point that lasts until the end of the test.
func (f *fixture) mountBucket(t *testing.T) string {
	mountPoint := t.TempDir()
	var output bytes.Buffer
	command := f.cluster.NewCommand("s3fs", *f.bucket, mountPoint, "-f", "-o", "use_path_request_style,url="+f.endpoint+",tmpdir="+t.TempDir())
	command.Env = append(command.Env, "AWSACCESSKEYID="+f.cluster.AccessKey.ID, "AWSSECRETACCESSKEY="+f.cluster.AccessKey.Secret)
	if f.isHTTPS {
		command.Env = append(command.Env, "CURL_CA_BUNDLE="+f.cluster.CertificateFile())
	}
	command.Stdout, command.Stderr = &output, &output
	harness.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // s3fs unmounts, unless it has ended already.
		if err := command.Wait(); t.Failed() {
			t.Logf("s3fs: %v\n%s", err, &output)
		}
	})
	harness.WaitUntil(t, "the bucket is mounted", func() error { return exec.Command("mountpoint", mountPoint).Run() })
	return mountPoint
}

func testS3FS(t *testing.T, f *fixture) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		testutil.SkipOutsideCI(t, "FUSE is not available: %v", err)
	}
	harness.RequireNoError(t, device.Close())
	source := createFiles(t)
	f.runTool(t, nil, "bash", "-eo", "pipefail", "-c", fileCommands, "bash", source, f.mountBucket(t))

	// A second mount has nothing cached.
	mountPoint := f.mountBucket(t)
	expectEqual(t, "moved files", hashFiles(t, filepath.Join(mountPoint, "moved")), hashFiles(t, source))
	original := checkCall(os.Stat(filepath.Join(source, "video.mp4"))).requireSuccess(t)
	copied := checkCall(os.Stat(filepath.Join(mountPoint, "moved/video.mp4"))).requireSuccess(t)
	expectEqual(t, "mode and time", []any{copied.Mode(), copied.ModTime().Unix()}, []any{original.Mode(), original.ModTime().Unix()})
	f.expectObject(t, "extracted/video.mp4", checkCall(os.ReadFile(filepath.Join(source, "video.mp4"))).requireSuccess(t))
	expectEqual(t, "mode", checkCall(os.Stat(filepath.Join(mountPoint, "renamed"))).requireSuccess(t).Mode(), 0o640)
	f.expectObject(t, "note.txt", []byte("final\n"))
	f.expectObject(t, "renamed", make([]byte, 30_000_000))
}
