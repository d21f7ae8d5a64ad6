package gateway_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/test/harness"
)

// backdatingSigner makes a request look as if it had been delayed for 5 minutes after its signing.
type backdatingSigner struct{ next s3.HTTPSignerV4 }

func (s backdatingSigner) SignHTTP(
	ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string, signedAt time.Time, options ...func(*v4.SignerOptions),
) error {
	return s.next.SignHTTP(ctx, credentials, request, payloadHash, service, region, signedAt.Add(-5*time.Minute), options...)
}

func TestLateChangeOfABucketSettingUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3}))
	ctx, current := t.Context(), test.gateways[1]
	late := test.cluster.NewS3Client(0, disableRetries, func(options *s3.Options) { options.HTTPSignerV4 = backdatingSigner{options.HTTPSignerV4} })
	newVersioningInput := func(status types.BucketVersioningStatus) *s3.PutBucketVersioningInput {
		return &s3.PutBucketVersioningInput{Bucket: test.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}}
	}
	// requireOutcome repeats send after any other answer, such as the 503 of a busy gateway.
	requireOutcome := func(expectedCode string, send func() (any, error)) {
		t.Helper()
		harness.WaitUntil(t, "the change gets the code "+expectedCode, func() error {
			_, err := send()
			if expectedCode != "" && err == nil {
				t.Fatal("the late change succeeded")
			} else if apiError, isAPIError := errors.AsType[smithy.APIError](err); isAPIError && apiError.ErrorCode() == expectedCode {
				return nil
			}
			return err
		})
	}

	requireOutcome("", func() (any, error) {
		return current.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: test.bucket})
	})
	requireOutcome(adminapi.OutOfOrderCode, func() (any, error) {
		rules := []types.LifecycleRule{{Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(1)}}}
		input := &s3.PutBucketLifecycleConfigurationInput{Bucket: test.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules}}
		return late.PutBucketLifecycleConfiguration(ctx, input)
	})

	suspendVersioning := func() (any, error) {
		return late.PutBucketVersioning(ctx, newVersioningInput(types.BucketVersioningStatusSuspended))
	}
	requireOutcome("", suspendVersioning) // The later change concerned another setting.
	requireOutcome("", func() (any, error) {
		return current.PutBucketVersioning(ctx, newVersioningInput(types.BucketVersioningStatusEnabled))
	})
	requireOutcome(adminapi.OutOfOrderCode, suspendVersioning)
}
