package peers

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench"
)

const printEnvironmentScript = `. ./cluster/env
printf '%s\n' "$SHREDSTORE_ENDPOINTS" "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY" "$SHREDSTORE_TRUST"`

// startShredstore runs `shredstore dev` with its defaults.
func startShredstore(ctx context.Context, c *cluster, config *bench.Config) error {
	directory := filepath.Join(c.directory, "cluster")
	err := c.startProcess(syscall.SIGTERM, c.options.ShredstorePath, "dev", "--dir", directory,
		"--seal-dir", filepath.Join(c.directory, "seals"), "--base-port", strconv.Itoa(c.options.BasePort))
	if err != nil {
		return err
	}
	err = retryUntilSuccess(ctx, func() error {
		_, err := os.Stat(filepath.Join(directory, "cluster.json"))
		return err
	})
	if err != nil {
		return err
	}
	output, err := c.runCommand(ctx, printEnvironmentScript, "sh")
	if err != nil {
		return err
	}
	values := strings.Split(output, "\n")
	if len(values) != 4 {
		return fmt.Errorf("%s/env defines %d of 4 variables", directory, len(values))
	}
	config.Client = client.Config{Endpoints: strings.Split(values[0], ","), AccessKeyID: values[1], SecretAccessKey: values[2]}
	config.VerifyReceipt, err = bench.NewReceiptCheck(values[3])
	return err
}
