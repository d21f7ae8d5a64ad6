package peers

import (
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/harbornote/shredstore/internal/bench"
)

// startSeaweedFS runs three volume servers that each hold every object, one
// master, and one filer with the S3 API. Several filers with embedded stores
// replicate asynchronously, so they would return stale reads. It enables fsync,
// but version 4.18 does not sync S3 writes even so.
func startSeaweedFS(ctx context.Context, c *cluster, config *bench.Config) error {
	const s3Service, masterService, volumeService, filerService = 0, 1, 2, 3
	c.configureS3(config, s3Service)
	config.Client.Endpoints = config.Client.Endpoints[:1]
	c.environment = append(c.environment, "AWS_ACCESS_KEY_ID="+config.Client.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+config.Client.SecretAccessKey)
	startRole := func(role string, node, service int, directoryFlag string, flags ...string) error {
		if err := os.Mkdir(c.getPath(role, node), 0o700); err != nil {
			return err
		}
		arguments := []string{role, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", fmt.Sprintf("-port=%d", c.getPort(node, service)), directoryFlag, c.getPath(role, node)}
		return c.startProcess(syscall.SIGKILL, "weed", append(arguments, flags...)...)
	}
	masterFlag := "-master=" + c.getAddress(0, masterService)
	if err := startRole("master", 0, masterService, "-mdir", "-peers=none", "-telemetry=false", "-defaultReplication=002"); err != nil {
		return err
	}
	for node := range nodeCount {
		if err := startRole("volume", node, volumeService, "-dir", masterFlag, "-max=100"); err != nil {
			return err
		}
	}
	err := startRole("filer", 0, filerService, "-defaultStoreDir", masterFlag, "-localSocket="+c.getPath("filer-socket", 0),
		"-s3", fmt.Sprintf("-s3.port=%d", c.getPort(0, s3Service)), "-s3.port.iceberg=0", "-s3.localSocket="+c.getPath("s3-socket", 0))
	if err != nil {
		return err
	}
	if err := waitUntilWritable(ctx, *config); err != nil {
		return err
	}
	_, err = c.runCommand(ctx, "fs.configure -locationPrefix=/buckets/ -fsync -apply\n", "weed", "shell", masterFlag, "-filer="+c.getAddress(0, filerService))
	return err
}
