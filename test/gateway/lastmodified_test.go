package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestDelayedPutGetsANewTime(t *testing.T) {
	t.Parallel()
	const commitDelay, maxAge = 4 * time.Second, 2 * time.Second
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, Partitionable: true})
	cluster.CreateUsers("user")
	client := cluster.NewS3Client(0, disableRetries)
	// An attempt can get 503, or meet a leader whose cluster time lags.
	harness.WaitUntil(t, "a delayed PUT is dated after its delay", func() error {
		if err := client.Put(t.Context(), "user", "note", nil); err != nil {
			return err
		}
		cluster.Network.Block(cluster.ListNodes(wire.RoleGateway), cluster.ListNodes(wire.RoleStorage))
		putResult := make(chan error, 1)
		go func() { putResult <- client.Put(t.Context(), "user", "note", nil) }()
		time.Sleep(commitDelay)
		healedAt := time.Now().Truncate(time.Second)
		cluster.Network.Heal()
		if err := <-putResult; err != nil {
			return err
		}
		output, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("user"), Key: new("note")})
		if err == nil && healedAt.Sub(*output.LastModified) >= maxAge {
			return fmt.Errorf("LastModified = %s, but the commit was delayed until %s", output.LastModified, healedAt)
		}
		return err
	})
}
