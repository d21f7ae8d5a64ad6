package cluster

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/harbornote/shredstore/internal/devcluster"
	"github.com/harbornote/shredstore/test/harness"
)

// devRun is one run of `shredstore dev`.
type devRun struct {
	t                     *testing.T
	executable, directory string
	command               *exec.Cmd
	manifest              devcluster.Manifest
}

func startDev(t *testing.T, executable, directory string) *devRun {
	harness.ReserveMachine(t)
	basePort, err := devcluster.FindFreePorts()
	harness.RequireNoError(t, err)
	run := &devRun{t: t, executable: executable, directory: directory}
	run.command = exec.CommandContext(t.Context(), executable, "dev", "--dir", directory, "--base-port", strconv.Itoa(basePort))
	run.command.Dir, run.command.Stderr = filepath.Dir(directory), t.Output()
	run.command.Env = append(os.Environ(), "XDG_STATE_HOME="+filepath.Join(filepath.Dir(directory), "state"))
	run.command.Cancel = func() error { return run.command.Process.Signal(os.Interrupt) }
	harness.RequireNoError(t, run.command.Start())
	t.Cleanup(func() { _ = run.command.Wait() })
	harness.WaitUntil(t, "cluster.json exists", func() error {
		encoded, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		return errors.Join(err, json.Unmarshal(encoded, &run.manifest))
	})
	return run
}

// runScript runs a shell script with the cluster's env file loaded.
func (r *devRun) runScript(script string) {
	r.t.Helper()
	prologue := `. "$1/env"; export AWS_EC2_METADATA_DISABLED=true PATH="$2:$PATH"` + "\n"
	runProgram(r.t, filepath.Dir(r.directory), "sh", "-exc", prologue+script, "sh", r.directory, filepath.Dir(r.executable))
}

func (r *devRun) stop() {
	harness.RequireNoError(r.t, errors.Join(r.command.Process.Signal(os.Interrupt), r.command.Wait()))
	if _, err := os.Stat(filepath.Join(r.directory, "cluster.json")); !errors.Is(err, fs.ErrNotExist) {
		r.t.Errorf("cluster.json after exit: error = %v, expected ErrNotExist", err)
	}
	for _, node := range r.manifest.Nodes {
		if syscall.Kill(node.PID, 0) == nil {
			r.t.Errorf("node %s outlived dev", node.Name)
		}
	}
}

func runProgram(t *testing.T, directory, program string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", program, err, output)
	}
}

// runMainJob stores, erases and reads with the AWS CLI across a restart of dev, and in a copy of its directory.
func runMainJob(t *testing.T, executable string) {
	directory := filepath.Join(t.TempDir(), "Halina's $cluster")
	first := startDev(t, executable, directory)
	if nodes := first.manifest.Nodes; len(nodes) != 10 || nodes[0].SealDirectory == "" || strings.HasPrefix(nodes[0].SealDirectory, directory) {
		t.Fatalf("nodes = %+v, expected 10 with seal stores outside the directory", nodes)
	}
	first.runScript(`
		head -c 3000000 /dev/urandom > photo.jpg
		for user in halina marek; do aws s3 mb s3://$user; aws s3 cp photo.jpg s3://$user/; done
		test "$AWS_DEFAULT_REGION" = "$AWS_REGION"
		aws sts assume-role --role-arn arn:aws:s3:::halina/notes/ --role-session-name phone
		shredstore erase halina --yes --wait
		shredstore receipt get halina > receipt.json`)
	first.stop()
	first.runScript(`shredstore receipt verify receipt.json --user halina`)

	second := startDev(t, executable, directory) // on other ports
	second.runScript(`
		aws s3 cp s3://marek/photo.jpg - | cmp - photo.jpg
		aws s3 ls s3://halina 2>&1 | grep UserErased
		shredstore erase marek --yes --wait
		shredstore status`)
	second.stop()

	runProgram(t, ".", "cp", "-a", directory, directory+" copy")
	copied := startDev(t, executable, directory+" copy")
	copied.runScript(`
		aws s3 mb s3://olga
		shredstore erase olga --yes --wait`)
	copied.stop()
}

func TestReleaseArchiveRunsTheMainJob(t *testing.T) {
	directory := t.TempDir()
	runProgram(t, "../..", "make", "release", "DIST_DIRECTORY="+directory, "ARCHIVE=release")
	runProgram(t, directory, "sha256sum", "--check", "release.tar.gz.sha256")
	runProgram(t, directory, "tar", "-xzf", "release.tar.gz")
	runProgram(t, directory, "ls", "release/client/examples/photoapp/photoapp.py", "release/client/examples/photoapp/defaults.json")
	runMainJob(t, filepath.Join(directory, "release", "bin", "shredstore"))
}

func TestPlainGoInstallRunsTheMainJob(t *testing.T) {
	directory := t.TempDir()
	runProgram(t, "../..", "env", "GOEXPERIMENT=", "GOBIN="+directory, "go", "install", "./cmd/shredstore")
	runMainJob(t, filepath.Join(directory, "shredstore"))
}

func TestDemo(t *testing.T) {
	harness.ReserveMachine(t)
	runProgram(t, "../..", "make", "demo")
}
