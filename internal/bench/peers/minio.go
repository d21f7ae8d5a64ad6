package peers

import (
	"context"
	"syscall"

	"github.com/harbornote/shredstore/internal/bench"
)

// startMinIO runs one erasure set of 2 data and 1 parity drive. MinIO syncs
// every write by default.
func startMinIO(_ context.Context, c *cluster, config *bench.Config) error {
	const s3Service = 0
	c.host = c.options.MinIOHost
	c.configureS3(config, s3Service)
	c.environment = append(c.environment,
		"MINIO_ROOT_USER="+config.Client.AccessKeyID, "MINIO_ROOT_PASSWORD="+config.Client.SecretAccessKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_SCANNER_SPEED=slowest",
		// Classify drives by size, because all nodes share the root file system.
		"MINIO_ROOTDRIVE_THRESHOLD_SIZE=1MiB")
	drives := mapNodes(func(node int) string { return config.Client.Endpoints[node] + c.getPath("minio", node) })
	for node := range nodeCount {
		arguments := append([]string{"server", "--quiet", "--address", c.getAddress(node, s3Service)}, drives...)
		if err := c.startProcess(syscall.SIGKILL, "minio", arguments...); err != nil {
			return err
		}
	}
	return nil
}
