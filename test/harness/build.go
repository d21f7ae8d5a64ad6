package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// binaryDirectoryVariable names a directory in which the test binaries of one run share what they build.
const binaryDirectoryVariable = "SHREDSTORE_TEST_BINARY_DIRECTORY"

var binaryDirectory = os.Getenv(binaryDirectoryVariable)

// Main is the body of TestMain in a package that uses the harness.
func Main(m *testing.M) {
	if binaryDirectory == "" {
		var err error
		if binaryDirectory, err = os.MkdirTemp("", "shredstore-test-binary-"); err != nil {
			panic(err)
		}
		defer func() { _ = os.RemoveAll(binaryDirectory) }()
	}
	m.Run()
}

// buildOnce returns the path of the file called name in binaryDirectory. Unless a process has
// done so before, it runs the command that newCommand returns, which must write outputPath.
func buildOnce(name string, newCommand func(outputPath string) *exec.Cmd) (string, error) {
	if binaryDirectory == "" {
		return "", errors.New("the test package's TestMain must call harness.Main")
	}
	path := filepath.Join(binaryDirectory, name)
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	partialPath := path + ".partial"
	if output, err := newCommand(partialPath).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
	}
	return path, os.Rename(partialPath, path)
}

// BuildExecutable builds this tree with extra flags for go build, and returns the path of
// a file called name. Calls with one name must have the same flags.
func BuildExecutable(name string, flags ...string) (string, error) {
	return buildOnce(name, func(outputPath string) *exec.Cmd {
		build := exec.Command("go", "build", "-o", outputPath)
		build.Args = append(append(build.Args, flags...), "github.com/harbornote/shredstore/cmd/shredstore")
		build.Env = append([]string{"CGO_ENABLED=0", "GOEXPERIMENT=runtimesecret"}, os.Environ()...)
		return build
	})
}

var buildDefaultExecutable = sync.OnceValues(func() (string, error) { return BuildExecutable("shredstore") })

// GetExecutable returns the path of a shredstore binary built from this tree.
func GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildDefaultExecutable()
	RequireNoError(t, err)
	return path
}
