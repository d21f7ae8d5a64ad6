package workload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/test/faults/history"
)

// download is a successful response to GetObject or HeadObject.
type download struct {
	etag, versionID *string
	metadata        map[string]string
	// body is nil for HeadObject.
	body io.Reader
	// suffixBytes is the length of the requested range, or zero for the whole body.
	suffixBytes int
}

// verifyDownload compares a response with the content that its ETag names. An
// interrupted body leaves the status OK, and sets reply.Error.
func (c *Client) verifyDownload(reply *history.Reply, response download) error {
	reply.ETag, reply.VersionID = unquoteETag(response.etag), aws.ToString(response.versionID)
	content, isFound := c.contents.findContent(reply.ETag)
	if !isFound || !maps.Equal(response.metadata, content.getMetadata()) {
		return fmt.Errorf("no client wrote ETag %s with metadata %v", reply.ETag, response.metadata)
	}
	if response.body == nil {
		return nil
	}
	expected := content.generateBody()
	if response.suffixBytes > 0 {
		expected = expected[max(len(expected)-response.suffixBytes, 0):]
	}
	actual, err := io.ReadAll(response.body)
	if err != nil {
		reply.Error, expected = err.Error(), expected[:min(len(actual), len(expected))]
	}
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("the body of %d bytes differs from the %d expected bytes", len(actual), len(expected))
	}
	return nil
}

// Get sends GetObject and verifies the body.
func (c *Client) Get(request history.Request) history.Reply { return c.getSuffix(request, 0) }

func (c *Client) getSuffix(request history.Request, suffixBytes int) history.Reply {
	request.Kind = history.Get
	input := s3.GetObjectInput{Bucket: &request.User, Key: &request.Name, VersionId: formatVersionID(&request)}
	if suffixBytes > 0 {
		input.Range = new(fmt.Sprint("bytes=-", suffixBytes))
	}
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		output, err := c.s3.GetObject(ctx, &input)
		if err != nil {
			return err
		}
		defer output.Body.Close()
		return c.verifyDownload(reply, download{output.ETag, output.VersionId, output.Metadata, output.Body, suffixBytes})
	})
}

func (c *Client) headObject(request history.Request) history.Reply {
	request.Kind = history.Get
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		output, err := c.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &request.User, Key: &request.Name, VersionId: formatVersionID(&request)})
		if err != nil {
			return err
		}
		return c.verifyDownload(reply, download{etag: output.ETag, versionID: output.VersionId, metadata: output.Metadata})
	})
}

func (c *Client) getTag(request history.Request) history.Reply {
	request.Kind = history.GetTag
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		output, err := c.s3.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{
			Bucket: &request.User, Key: &request.Name, VersionId: formatVersionID(&request),
		})
		if err == nil {
			for _, tag := range output.TagSet {
				reply.Tag += aws.ToString(tag.Value)
			}
		}
		return err
	})
}

// List sends ListObjectsV2 with request.Name as the prefix.
func (c *Client) List(request history.Request) history.Reply {
	request.Kind = history.List
	return c.record(request, func(ctx context.Context, reply *history.Reply) error { return c.listObjects(ctx, &request, reply) })
}

func (c *Client) listObjects(ctx context.Context, request *history.Request, reply *history.Reply) error {
	output, err := c.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &request.User, Prefix: &request.Name})
	if err != nil {
		return err
	}
	for _, object := range output.Contents {
		reply.Entries = append(reply.Entries, history.Entry{Name: *object.Key, ETag: unquoteETag(object.ETag)})
	}
	return nil
}

func (c *Client) listVersions(request history.Request) history.Reply {
	request.Kind = history.ListVersions
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		output, err := c.s3.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &request.User, Prefix: &request.Name})
		if err != nil {
			return err
		}
		for _, version := range output.Versions {
			reply.Entries = append(reply.Entries, history.Entry{
				Name: *version.Key, ETag: unquoteETag(version.ETag), VersionID: *version.VersionId, IsLatest: *version.IsLatest,
			})
		}
		for _, marker := range output.DeleteMarkers {
			reply.Entries = append(reply.Entries, history.Entry{Name: *marker.Key, VersionID: *marker.VersionId, IsLatest: *marker.IsLatest})
		}
		return nil
	})
}
