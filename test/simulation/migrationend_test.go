package simulation

import (
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRefusedWriteEndsAMigrationAtEveryGateway(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, userID, api := c.t.Context(), "halina", c.newAdminClient(c.target.Gateways[0].URL)
		testutil.RequireValue(api.CreateUsers(ctx, userID))
		// A token is no object, so the migration may replace what it has written.
		testutil.RequireValue(api.RunBatch(ctx, userID, client.BatchRequest{IdempotencyToken: "early", Operations: []client.BatchOperation{{Type: client.BatchGet, Key: "note"}}}))
		testutil.RequireNoError(c.t, api.Call(ctx, client.Request{Method: http.MethodPost, Path: "migrations/" + userID, Body: adminapi.MigrationRequest{Origin: "source"}}, nil))
		migrateNote := func() error {
			_, err := c.newS3Client(0).PutObject(ctx, &s3.PutObjectInput{Bucket: &userID, Key: new("note"), Body: strings.NewReader("source")},
				s3.WithAPIOptions(smithyhttp.AddHeaderValue(adminapi.MigrationHeader, adminapi.MigrationReplace)))
			return err
		}
		testutil.RequireNoError(c.t, migrateNote())
		// A read ends no migration, although its token is stored.
		testutil.RequireValue(api.RunBatch(ctx, userID, client.BatchRequest{IdempotencyToken: "read", Operations: []client.BatchOperation{{Type: client.BatchGet, Key: "note"}}}))
		testutil.RequireNoError(c.t, migrateNote())
		_, appErr := c.newS3Client(1).PutObject(ctx, &s3.PutObjectInput{Bucket: &userID, Key: new("note"), IfNoneMatch: new("*")})
		if err := migrateNote(); harness.GetErrorCode(appErr) != "PreconditionFailed" || harness.GetErrorCode(err) != adminapi.CodeMigrationRefused {
			c.t.Errorf("the app's write = %v and the next of the migration = %v, expected a refusal of both", appErr, err)
		}
	})
}
