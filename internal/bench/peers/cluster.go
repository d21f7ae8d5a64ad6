package peers

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	nodeCount      = 3
	bucketName     = "bench"
	startupTimeout = time.Minute
	logTailBytes   = 2000
)

// cluster owns the processes and files of one system under test.
type cluster struct {
	options   Options
	host      string
	directory string
	log       *os.File
	// environment is all that the processes inherit, so no setting of the user applies.
	environment []string
	cleanups    []func()
}

func newCluster(options Options) (*cluster, error) {
	directory, err := os.MkdirTemp("", "shredstore-peers.")
	if err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(directory, "processes.log"))
	environment := []string{"HOME=" + directory, "TMPDIR=" + directory, "PATH=" + os.Getenv("PATH")}
	return &cluster{options: options, host: "127.0.0.1", directory: directory, log: log, environment: environment}, err
}

// destroy stops the processes and removes their files.
func (c *cluster) destroy() error {
	for _, cleanup := range c.cleanups {
		cleanup()
	}
	c.log.Close()
	return os.RemoveAll(c.directory)
}

// getPort returns the port of one of a node's services.
func (c *cluster) getPort(node, service int) int { return c.options.BasePort + 10*node + service }

func (c *cluster) getAddress(node, service int) string {
	return fmt.Sprintf("%s:%d", c.host, c.getPort(node, service))
}

func (c *cluster) getPath(name string, node int) string {
	return filepath.Join(c.directory, fmt.Sprintf("%s%d", name, node))
}

func mapNodes(format func(node int) string) []string {
	values := make([]string, nodeCount)
	for node := range values {
		values[node] = format(node)
	}
	return values
}

func (c *cluster) newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Env, command.Stderr = c.directory, c.environment, c.log
	return command
}

// startProcess runs program until destroy sends it stopSignal.
func (c *cluster) startProcess(stopSignal syscall.Signal, program string, arguments ...string) error {
	command := c.newCommand(context.Background(), program, arguments...)
	command.Stdout, command.SysProcAttr = c.log, &syscall.SysProcAttr{Pdeathsig: stopSignal}
	if err := command.Start(); err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, func() {
		_ = command.Process.Signal(stopSignal) // It may have exited.
		_ = command.Wait()                     // It reports the signal.
	})
	return nil
}

// runCommand returns the trimmed standard output of program.
func (c *cluster) runCommand(ctx context.Context, input, program string, arguments ...string) (string, error) {
	command := c.newCommand(ctx, program, arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", command, err)
	}
	return strings.TrimSpace(string(output)), nil
}

func (c *cluster) readLogTail() []byte {
	text, _ := os.ReadFile(c.log.Name()) // The log only adds detail to another error.
	return text[max(len(text)-logTailBytes, 0):]
}

// retryUntilSuccess returns the last error of attempt if ctx ends first.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	const delay = 200 * time.Millisecond
	return wait.Backoff{MinDelay: delay, MaxDelay: delay}.Retry(ctx, attempt, nil)
}

// configureS3 points config at the service on every node, with a random
// credential in the format that Garage requires.
func (c *cluster) configureS3(config *bench.Config, service int) {
	config.Bucket = bucketName
	config.Client = client.Config{
		Endpoints:   mapNodes(func(node int) string { return "http://" + c.getAddress(node, service) }),
		AccessKeyID: "GK" + generateHex(12), SecretAccessKey: generateHex(32),
	}
}

func generateHex(byteCount int) string {
	random := make([]byte, byteCount)
	rand.Read(random)
	return hex.EncodeToString(random)
}
