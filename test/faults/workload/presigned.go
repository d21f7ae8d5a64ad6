package workload

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/harbornote/shredstore/test/faults/history"
)

func (c *Client) putPresigned(request history.Request, content Content) history.Reply {
	body, etag := c.contents.addContent(content, false)
	request.Kind, request.ETag = history.Put, etag
	input := s3.PutObjectInput{Bucket: &request.User, Key: &request.Name, Metadata: content.getMetadata(), Tagging: formatTagging(&request)}
	input.IfMatch, input.IfNoneMatch = formatConditions(&request)
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		presigned, err := s3.NewPresignClient(c.s3).PresignPutObject(ctx, &input)
		if err != nil {
			return err
		}
		return c.sendPresigned(ctx, presigned, body, func(response download) error {
			return describePut(reply, etag, response.etag, response.versionID)
		})
	})
}

func (c *Client) getPresigned(request history.Request) history.Reply {
	request.Kind = history.Get
	input := s3.GetObjectInput{Bucket: &request.User, Key: &request.Name, VersionId: formatVersionID(&request)}
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		presigned, err := s3.NewPresignClient(c.s3).PresignGetObject(ctx, &input)
		if err != nil {
			return err
		}
		return c.sendPresigned(ctx, presigned, nil, func(response download) error { return c.verifyDownload(reply, response) })
	})
}

// sendPresigned uses a URL without the SDK, and passes a 200 response to consume.
func (c *Client) sendPresigned(ctx context.Context, presigned *v4.PresignedHTTPRequest, body []byte, consume func(download) error) error {
	request, err := http.NewRequestWithContext(ctx, presigned.Method, presigned.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = presigned.SignedHeader
	response, err := c.s3.Options().HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if header := response.Header; response.StatusCode == http.StatusOK {
		return consume(download{
			etag: new(header.Get("ETag")), versionID: new(header.Get("x-amz-version-id")), body: response.Body,
			metadata: map[string]string{seedMetadataKey: header.Get("x-amz-meta-" + seedMetadataKey)},
		})
	}
	document, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	var apiError smithy.GenericAPIError
	if err := xml.Unmarshal(document, &apiError); err != nil {
		return fmt.Errorf("decode the body of status %d: %w", response.StatusCode, err)
	}
	return &apiError
}
