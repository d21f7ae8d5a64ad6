package s3clients

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const exampleDirectory = "../../client/examples/photoapp"

// TestPhotoAppExample has its own cluster, because it sets the bucket defaults.
func TestPhotoAppExample(t *testing.T) {
	t.Parallel()
	f := fixture{cluster: harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})}
	f.cluster.RunCLI("bucket-defaults", "set", "--yes", exampleDirectory+"/defaults.json")
	f.cluster.CreateUsers("probe")
	f.client = f.cluster.NewS3Client(0)
	harness.WaitUntil(t, "the gateway has the defaults", func() error {
		_, err := f.client.GetBucketCors(t.Context(), &s3.GetBucketCorsInput{Bucket: new("probe")})
		return err
	})
	f.runPython(t, []string{"PYTHONPATH=" + exampleDirectory, "AWS_ENDPOINT_URL=" + f.cluster.ListNodes(wire.RoleGateway)[0].S3URL}, "testdata/check_photoapp.py")
}
