package s3clients

import (
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/test/harness"
)

// runTool runs a program from PATH, where `make test` installs it.
func (f *fixture) runTool(t *testing.T, environment []string, program string, arguments ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	command := f.cluster.NewCommand(program, arguments...)
	command.Env = append(append(command.Env, "HOME="+t.TempDir(), "LC_ALL=C.UTF-8"), environment...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s%s", program, arguments, err, stdout, &stderr)
	}
	return strings.TrimSpace(string(stdout))
}

// createFiles returns a directory whose names sort differently by path segment
// and by byte, with one file that the AWS CLI uploads in parts.
func createFiles(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	for name, size := range map[string]int{"a.txt": 1, "a/b": noteBytes, "a0": 0, specialKey: noteBytes, "photo.jpg": photoBytes, "video.mp4": 9 << 20} {
		path := filepath.Join(directory, name)
		harness.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		harness.RequireNoError(t, os.WriteFile(path, generateBytes(size), 0o600))
		harness.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
	return directory
}

func hashFiles(t *testing.T, directory string) map[string]string {
	t.Helper()
	hashes := map[string]string{}
	harness.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			hashes[path] = computeETag(checkCall(os.ReadFile(filepath.Join(directory, path))).requireSuccess(t))
		}
		return err
	}))
	return hashes
}

func testAWSCLI(t *testing.T, f *fixture) {
	runS3 := func(arguments ...string) string {
		t.Helper()
		return f.runTool(t, nil, "aws", append([]string{"s3", "--endpoint-url", f.endpoint}, arguments...)...)
	}
	source, destination := createFiles(t), t.TempDir()
	original, copied := "s3://"+*f.bucket, "s3://"+*f.bucket+"-copy"
	f.putObject(t, "a/stale", nil)
	runS3("sync", "--delete", source, original)
	expectEqual(t, "output of a second sync", runS3("sync", "--delete", source, original), "")
	runS3("mb", copied)
	runS3("cp", "--recursive", original, copied)
	runS3("sync", copied, destination)
	hashes := hashFiles(t, source)
	expectEqual(t, "downloaded files", hashFiles(t, destination), hashes)
	link := runS3("presign", copied+"/"+specialKey)
	expectEqual(t, "presigned download", computeETag(f.sendRequest(t, "GET", link, nil, http.StatusOK)), hashes[specialKey])
	runS3("rb", "--force", copied)
	f.sendRequest(t, "GET", link, nil, http.StatusNotFound)
	f.finishBucketDeletion(t, *f.bucket+"-copy")
	f.sendRequest(t, "GET", link, nil, http.StatusGone)
}

func testBoto3(t *testing.T, f *fixture) {
	f.runPython(t, nil, "testdata/check_boto3.py", f.endpoint, *f.bucket)
}

func (f *fixture) runPython(t *testing.T, environment []string, arguments ...string) {
	f.runTool(t, append(environment, "SHREDSTORE="+harness.GetExecutable(t), "PYTHONDONTWRITEBYTECODE=1"), "python3", arguments...)
}

func testJavaScript(t *testing.T, f *fixture) { f.runNodeScript(t, "testdata/check_javascript.cjs") }
func testBrowser(t *testing.T, f *fixture)    { f.runNodeScript(t, "testdata/check_browser.cjs") }

func (f *fixture) runNodeScript(t *testing.T, script string) {
	var environment []string
	if f.isHTTPS {
		environment = []string{"NODE_EXTRA_CA_CERTS=" + f.cluster.CertificateFile()}
	}
	f.runTool(t, environment, "with-node-tools", "node", "--no-warnings", script, f.endpoint, *f.bucket)
}

func testRclone(t *testing.T, f *fixture) {
	environment := []string{
		"RCLONE_CONFIG=" + os.DevNull, "RCLONE_CONFIG_STORE_TYPE=s3", "RCLONE_CONFIG_STORE_PROVIDER=Other", "RCLONE_CONFIG_STORE_ENDPOINT=" + f.endpoint,
		"RCLONE_CONFIG_STORE_ACCESS_KEY_ID=" + f.cluster.AccessKey.ID, "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY=" + f.cluster.AccessKey.Secret,
	}
	if f.isHTTPS {
		environment = append(environment, "RCLONE_CA_CERT="+f.cluster.CertificateFile())
	}
	runRclone := func(arguments ...string) string {
		t.Helper()
		return f.runTool(t, environment, "rclone", append(arguments, "--retries=1")...)
	}
	source, destination, remote := createFiles(t), t.TempDir(), "store:"+*f.bucket
	f.putObject(t, "original/stale", nil)
	runRclone("sync", source, remote+"/original")
	runRclone("move", remote+"/original", remote+"/moved")
	runRclone("check", source, remote+"/moved")
	// By default rclone uses parts only above 200 MiB.
	runRclone("copy", "--ignore-times", "--s3-upload-cutoff=5M", source, remote+"/moved")
	runRclone("sync", remote+"/moved", destination)
	expectEqual(t, "downloaded files", hashFiles(t, destination), hashFiles(t, source))
	if buckets := runRclone("lsd", "store:"); !strings.Contains(buckets, *f.bucket) {
		t.Errorf("rclone lsd = %s, expected it to list %s", buckets, *f.bucket)
	}
	runRclone("purge", remote)
	f.finishBucketDeletion(t, *f.bucket)
}
