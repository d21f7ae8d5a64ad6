package workload

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/test/faults/history"
)

const tagKey = "label"

// formatOptional returns nil if value is empty.
func formatOptional(format, value string) *string {
	if value == "" {
		return nil
	}
	return new(fmt.Sprintf(format, value))
}

func formatConditions(request *history.Request) (ifMatch, ifNoneMatch *string) {
	if request.IfAbsent {
		ifNoneMatch = new("*")
	}
	return formatOptional("%q", request.IfMatch), ifNoneMatch
}

func formatTagging(request *history.Request) *string {
	return formatOptional(tagKey+"=%s", request.Tag)
}

func formatVersionID(request *history.Request) *string {
	return formatOptional("%s", request.VersionID)
}

func unquoteETag(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

// describePut completes the reply to a successful Put.
func describePut(reply *history.Reply, expectedETag string, etag, versionID *string) error {
	if reply.VersionID = aws.ToString(versionID); unquoteETag(etag) != expectedETag {
		return fmt.Errorf("ETag = %s, expected %s", unquoteETag(etag), expectedETag)
	}
	return nil
}

// Put sends PutObject. Like every method for objects, it sets request.Kind.
func (c *Client) Put(request history.Request, content Content) history.Reply {
	body, etag := c.contents.addContent(content, false)
	request.Kind, request.ETag = history.Put, etag
	input := s3.PutObjectInput{
		Bucket: &request.User, Key: &request.Name, Body: bytes.NewReader(body),
		Metadata: content.getMetadata(), Tagging: formatTagging(&request),
	}
	input.IfMatch, input.IfNoneMatch = formatConditions(&request)
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		output, err := c.s3.PutObject(ctx, &input)
		if err != nil {
			return err
		}
		return describePut(reply, etag, output.ETag, output.VersionId)
	})
}

func (c *Client) prepare(userID string, send func(context.Context) error) history.Reply {
	request := history.Request{Kind: history.Prepare, User: userID}
	return c.record(request, func(ctx context.Context, _ *history.Reply) error { return send(ctx) })
}

func (c *Client) enableVersioning(userID string) history.Reply {
	return c.prepare(userID, func(ctx context.Context) error {
		_, err := c.s3.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket: &userID, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		})
		return err
	})
}

// putMultipart sends the parts through uploader. It abandons the upload at the
// first failure, whose reply it returns.
func (c *Client) putMultipart(request history.Request, content Content, uploader *Client) history.Reply {
	body, etag := c.contents.addContent(content, true)
	request.Kind, request.ETag = history.Put, etag
	input := s3.CompleteMultipartUploadInput{Bucket: &request.User, Key: &request.Name, MultipartUpload: &types.CompletedMultipartUpload{}}
	input.IfMatch, input.IfNoneMatch = formatConditions(&request)
	reply := c.prepare(request.User, func(ctx context.Context) error {
		output, err := c.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: input.Bucket, Key: input.Key, Metadata: content.getMetadata(), Tagging: formatTagging(&request),
		})
		if err == nil {
			input.UploadId = output.UploadId
		}
		return err
	})
	for part := range slices.Chunk(body, partBytes) {
		if reply.Status == history.OK {
			reply = uploader.appendPart(&input, part)
		}
	}
	if reply.Status != history.OK {
		return reply
	}
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		output, err := c.s3.CompleteMultipartUpload(ctx, &input)
		if err != nil {
			return err
		}
		return describePut(reply, etag, output.ETag, output.VersionId)
	})
}

func (c *Client) appendPart(upload *s3.CompleteMultipartUploadInput, part []byte) history.Reply {
	parts := &upload.MultipartUpload.Parts
	partNumber := new(int32(len(*parts) + 1))
	return c.prepare(*upload.Bucket, func(ctx context.Context) error {
		output, err := c.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: partNumber, Body: bytes.NewReader(part),
		})
		if err == nil {
			*parts = append(*parts, types.CompletedPart{PartNumber: partNumber, ETag: output.ETag})
		}
		return err
	})
}

// copyObject copies an object of the same user, provided that its ETag is still
// sourceETag. Otherwise the value of a copy whose reply is lost would be unknown.
func (c *Client) copyObject(request history.Request, sourceName, sourceETag string) (result history.Reply) {
	content, _ := c.contents.findContent(sourceETag)
	request.Kind = history.Put
	_, request.ETag = c.contents.addContent(content, false)
	input := s3.CopyObjectInput{
		Bucket: &request.User, Key: &request.Name, TaggingDirective: types.TaggingDirectiveReplace, Tagging: formatTagging(&request),
		CopySource: new(request.User + "/" + sourceName), CopySourceIfMatch: formatOptional("%q", sourceETag),
	}
	c.recorder.Record(c.gateway, history.Request{Kind: history.Get, User: request.User, Name: sourceName}, func() (read history.Reply) {
		result = c.record(request, func(ctx context.Context, reply *history.Reply) error {
			output, err := c.s3.CopyObject(ctx, &input)
			if err == nil {
				read = history.Reply{Status: history.OK, ETag: sourceETag, VersionID: aws.ToString(output.CopySourceVersionId)}
				return describePut(reply, request.ETag, output.CopyObjectResult.ETag, output.VersionId)
			}
			switch read.Status = classifyError(err); read.Status {
			case history.PreconditionFailed:
				read.Status = history.Unknown
			case history.NotFound:
			default:
				return err
			}
			reply.Status = history.NotSent
			return nil
		})
		return read
	})
	return result
}

func (c *Client) deleteObject(request history.Request) history.Reply {
	request.Kind = history.Delete
	input := s3.DeleteObjectInput{Bucket: &request.User, Key: &request.Name, VersionId: formatVersionID(&request)}
	input.IfMatch, _ = formatConditions(&request)
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		output, err := c.s3.DeleteObject(ctx, &input)
		if err == nil {
			reply.VersionID = aws.ToString(output.VersionId)
		}
		return err
	})
}

func (c *Client) setTag(request history.Request) history.Reply {
	request.Kind = history.SetTag
	return c.record(request, func(ctx context.Context, _ *history.Reply) error {
		_, err := c.s3.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
			Bucket: &request.User, Key: &request.Name, VersionId: formatVersionID(&request),
			Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new(tagKey), Value: &request.Tag}}},
		})
		return err
	})
}
