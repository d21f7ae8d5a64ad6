package workload

import (
	"net/http"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/test/harness"
)

// Target is the cluster that a Workload drives.
type Target struct {
	Gateways      []Gateway
	AccessKey     wire.AccessKey
	NewHTTPClient func() (*http.Client, error)
	// RestartGateways returns once every gateway is ready again.
	RestartGateways func()
	VerifyReceipt   func(userID string, encoded []byte) error

	// WritePercents has the share of writes of each worker of a gateway.
	WritePercents []int
	// Slowdown multiplies the pauses between requests and the lifetimes of users.
	Slowdown int
	// DeletesOldObjects bounds the disk usage of a long run.
	DeletesOldObjects bool
}

// Gateway is one S3 endpoint of a Target.
type Gateway struct {
	Name, URL string
	IsRunning func() bool
}

// Start is StartOn for a cluster of real processes.
func Start(t testing.TB, cluster *harness.Cluster, seed uint64) *Workload {
	t.Helper()
	gateways := cluster.ListNodes(wire.RoleGateway)
	target := Target{
		AccessKey: cluster.AccessKey, NewHTTPClient: cluster.NewHTTPClient, VerifyReceipt: cluster.VerifyReceipt,
		WritePercents: listWritePercents(), Slowdown: 1, DeletesOldObjects: harness.BoundsDiskUsage(),
		RestartGateways: func() {
			var stops sync.WaitGroup
			for _, gateway := range gateways {
				stops.Go(gateway.Stop)
			}
			stops.Wait()
			cluster.StartNodes(gateways...)
		},
	}
	for _, gateway := range gateways {
		target.Gateways = append(target.Gateways, Gateway{Name: gateway.Name, URL: gateway.S3URL, IsRunning: gateway.IsRunning})
	}
	return StartOn(t, target, seed)
}

// NewS3Client returns a client of gateway at the SDK's default settings.
func (t *Target) NewS3Client(gateway Gateway, httpClient *http.Client, overrides ...func(*s3.Options)) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &gateway.URL, Region: node.DefaultRegion, HTTPClient: httpClient,
		Credentials:                credentials.NewStaticCredentialsProvider(t.AccessKey.ID, t.AccessKey.Secret, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}, overrides...)
}
