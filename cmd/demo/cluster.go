package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbornote/shredstore/internal/devcluster"
)

// Subdirectories of cluster.directory.
const (
	clusterDirectory = "cluster"
	sealDirectory    = "seal-stores"
)

// cluster is a local cluster in a temporary directory.
type cluster struct {
	directory string
	layout    *devcluster.Layout
	processes map[string]*devcluster.Process
	s3        *minio.Client
}

func (c *cluster) start(ctx context.Context, executable string) (err error) {
	if executable, err = filepath.Abs(executable); err != nil {
		return err
	}
	if c.directory, err = os.MkdirTemp("", "shredstore-demo-"); err != nil {
		return err
	}
	basePort, err := devcluster.FindFreePorts()
	if err != nil {
		return err
	}
	c.layout, err = devcluster.Prepare(devcluster.Options{
		Directory: filepath.Join(c.directory, clusterDirectory), SealDirectory: filepath.Join(c.directory, sealDirectory),
		Executable: executable, GetAddresses: devcluster.AssignConsecutivePorts(basePort),
	})
	if err != nil {
		return err
	}
	c.processes = map[string]*devcluster.Process{}
	if err := c.startNodes(ctx, c.layout.ListNodes()...); err != nil {
		return err
	}
	c.s3, err = minio.New(strings.TrimPrefix(c.layout.ListEndpoints()[0], "http://"),
		&minio.Options{Creds: credentials.NewStaticV4(c.layout.AccessKey.ID, c.layout.AccessKey.Secret, "")})
	if err != nil {
		return err
	}
	return c.layout.WriteClientFiles(ctx)
}

func (c *cluster) startNodes(ctx context.Context, specs ...devcluster.NodeSpec) error {
	var started []*devcluster.Process
	for _, spec := range specs {
		process, err := devcluster.StartProcess(spec)
		if err != nil {
			return err
		}
		c.processes[spec.Name] = process
		started = append(started, process)
	}
	return devcluster.WaitUntilReady(ctx, started, os.Stderr)
}

func (c *cluster) remove() {
	for _, process := range c.processes {
		process.Kill()
	}
	_ = os.RemoveAll(c.directory)
}

// runCommand echoes and runs a shredstore command.
func (c *cluster) runCommand(ctx context.Context, output io.Writer, arguments ...string) error {
	fmt.Println("$ shredstore", strings.Join(arguments, " "))
	command := exec.CommandContext(ctx, c.layout.Executable, arguments...)
	command.Dir, command.Env = c.directory, append(os.Environ(), c.layout.ListEnvironment()...)
	command.Stdout, command.Stderr = output, os.Stderr
	return command.Run()
}

func (c *cluster) getObject(ctx context.Context, userID, name string) ([]byte, error) {
	reader, err := c.s3.GetObject(ctx, userID, name, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}
