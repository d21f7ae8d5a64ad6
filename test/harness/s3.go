package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/receipt"
)

// S3Client is the AWS SDK's client with shorthands for whole objects.
type S3Client struct{ *s3.Client }

// NewS3Client returns a client, at the SDK's default settings, of the gateway
// with a zero-based index.
func (c *Cluster) NewS3Client(gatewayIndex int, overrides ...func(*s3.Options)) S3Client {
	c.t.Helper()
	httpClient, err := c.NewHTTPClient()
	RequireNoError(c.t, err)
	c.t.Cleanup(httpClient.CloseIdleConnections)
	return S3Client{s3.New(s3.Options{
		BaseEndpoint:               &c.ListNodes(wire.RoleGateway)[gatewayIndex].S3URL,
		Region:                     node.DefaultRegion,
		Credentials:                credentials.NewStaticCredentialsProvider(c.AccessKey.ID, c.AccessKey.Secret, ""),
		HTTPClient:                 httpClient,
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}, overrides...)}
}

// Put stores an object.
func (c S3Client) Put(ctx context.Context, userID, name string, body []byte) error {
	_, err := c.PutObject(ctx, &s3.PutObjectInput{Bucket: &userID, Key: &name, Body: bytes.NewReader(body)})
	return err
}

// Get returns an object's body.
func (c S3Client) Get(ctx context.Context, userID, name string) ([]byte, error) {
	output, err := c.GetObject(ctx, &s3.GetObjectInput{Bucket: &userID, Key: &name})
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

// GetErrorCode returns the S3 error code of err, or "" if it has none.
func GetErrorCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	}
	return ""
}

// CreateUsers creates users.
func (c *Cluster) CreateUsers(userIDs ...string) {
	c.t.Helper()
	_, err := c.Client.CreateUsers(c.t.Context(), userIDs...)
	RequireNoError(c.t, err)
}

// EraseUsers requests erasures and returns the result of WaitForReceipts.
func (c *Cluster) EraseUsers(userIDs ...string) [][]byte {
	c.t.Helper()
	_, err := c.Client.RequestErasures(c.t.Context(), userIDs...)
	RequireNoError(c.t, err)
	return c.WaitForReceipts(userIDs...)
}

// WaitForReceipts returns each user's receipt, verified with the trust file.
func (c *Cluster) WaitForReceipts(userIDs ...string) [][]byte {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	statuses, err := c.Client.WaitForErasures(ctx, client.ReceiptsRequest{Users: userIDs})
	RequireNoError(c.t, err)
	receipts := make([][]byte, len(userIDs))
	for index, userID := range userIDs {
		receipts[index] = statuses[index].Receipt
		RequireNoError(c.t, c.VerifyReceipt(userID, receipts[index]))
	}
	return receipts
}

// VerifyReceipt checks offline that encoded is a valid receipt for userID.
func (c *Cluster) VerifyReceipt(userID string, encoded []byte) error {
	trustFile, err := os.ReadFile(c.TrustFile())
	if err != nil {
		return err
	}
	trust, err := receipt.ParseTrust(trustFile)
	if err != nil {
		return err
	}
	result, err := receipt.NewVerifier(trust).VerifyJSON(encoded)
	if err == nil && result.User != userID {
		err = fmt.Errorf("receipt names user %q, expected %q", result.User, userID)
	}
	return err
}
