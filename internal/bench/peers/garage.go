package peers

import (
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/harbornote/shredstore/internal/bench"
)

const garageConfigTemplate = `metadata_dir = %q
data_dir = %q
db_engine = "lmdb"
replication_factor = 3
consistency_mode = "consistent"
metadata_fsync = true
data_fsync = true
compression_level = "none"
rpc_secret = %q
rpc_bind_addr = %[4]q
rpc_public_addr = %[4]q

[s3_api]
s3_region = "us-east-1"
api_bind_addr = %[5]q
`

// startGarage runs three replicas in three zones with quorum reads and writes.
func startGarage(ctx context.Context, c *cluster, config *bench.Config) error {
	const s3Service, rpcService = 0, 1
	c.configureS3(config, s3Service)
	c.environment = append(c.environment, "RUST_LOG=error")
	runGarage := func(node int, commandLine string) (output string, err error) {
		err = retryUntilSuccess(ctx, func() error {
			output, err = c.runCommand(ctx, "", "garage", append([]string{"-c", c.getPath("config", node)}, strings.Fields(commandLine)...)...)
			return err
		})
		return output, err
	}
	rpcSecret := generateHex(32)
	var commandLines []string
	for node := range nodeCount {
		text := fmt.Appendf(nil, garageConfigTemplate, c.getPath("metadata", node), c.getPath("data", node),
			rpcSecret, c.getAddress(node, rpcService), c.getAddress(node, s3Service))
		if err := os.WriteFile(c.getPath("config", node), text, 0o600); err != nil {
			return err
		}
		if err := c.startProcess(syscall.SIGKILL, "garage", "-c", c.getPath("config", node), "server"); err != nil {
			return err
		}
		peer, err := runGarage(node, "node id --quiet")
		if err != nil {
			return err
		}
		if node > 0 {
			commandLines = append(commandLines, "node connect "+peer)
		}
		nodeID, _, _ := strings.Cut(peer, "@")
		commandLines = append(commandLines, fmt.Sprintf("layout assign --zone zone%d --capacity 100G %s", node, nodeID))
	}
	commandLines = append(commandLines, "layout apply --version 1",
		"key import --yes "+config.Client.AccessKeyID+" "+config.Client.SecretAccessKey,
		"key allow --create-bucket "+config.Client.AccessKeyID)
	for _, commandLine := range commandLines {
		if _, err := runGarage(0, commandLine); err != nil {
			return err
		}
	}
	return nil
}
