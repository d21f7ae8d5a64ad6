package repository

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The environment variables that hold the credentials of an S3 repository. No
// other source of credentials is consulted.
const (
	AccessKeyVariable = "SHREDSTORE_BACKUP_ACCESS_KEY_ID"
	SecretKeyVariable = "SHREDSTORE_BACKUP_SECRET_ACCESS_KEY"
)

const defaultRegion = "us-east-1"

type bucket struct {
	client *minio.Core
	name   string
	// keyPrefix is empty or ends with a slash.
	keyPrefix string
}

func openBucket(location string) (Repository, error) {
	errSyntax := fmt.Errorf("repository URL must have the form s3://BUCKET[/PREFIX]?endpoint=http[s]://HOST[:PORT][&region=REGION]: %w", wire.ErrInvalid)
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "s3" || parsed.Host == "" || parsed.User != nil {
		return nil, errSyntax
	}
	endpoint, err := url.Parse(parsed.Query().Get("endpoint"))
	if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
		return nil, errSyntax
	}
	accessKey, secretKey := os.Getenv(AccessKeyVariable), os.Getenv(SecretKeyVariable)
	if accessKey == "" || secretKey == "" {
		return nil, fmt.Errorf("an S3 repository requires %s and %s: %w", AccessKeyVariable, SecretKeyVariable, wire.ErrInvalid)
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(accessKey, secretKey, ""),
		Secure: endpoint.Scheme == "https",
		Region: cmp.Or(parsed.Query().Get("region"), defaultRegion),
	})
	if err != nil {
		return nil, fmt.Errorf("repository endpoint %s: %w", endpoint.Host, err)
	}
	keyPrefix := strings.TrimPrefix(strings.Trim(parsed.Path, "/")+"/", "/")
	return &bucket{client: client, name: parsed.Host, keyPrefix: keyPrefix}, nil
}

func (b *bucket) Put(ctx context.Context, name string, content []byte) error {
	if err := validateName(name); err != nil {
		return err
	}
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Client.PutObject(ctx, b.name, b.keyPrefix+name, bytes.NewReader(content), int64(len(content)), options)
	return b.classifyError(name, err)
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	content, err := b.readObject(ctx, name, minio.GetObjectOptions{})
	return content, b.classifyError(name, err)
}

func (b *bucket) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(length)-1); err != nil {
		return nil, b.classifyError(name, err)
	}
	content, err := b.readObject(ctx, name, options)
	if minio.ToErrorResponse(err).Code == "InvalidRange" || (err == nil && len(content) != length) {
		return nil, newTruncatedFileError(name, offset, length)
	}
	return content, b.classifyError(name, err)
}

func (b *bucket) readObject(ctx context.Context, name string, options minio.GetObjectOptions) ([]byte, error) {
	if err := validateName(name); err != nil {
		return nil, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, b.keyPrefix+name, options)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (b *bucket) List(ctx context.Context, prefix string) ([]File, error) {
	var files []File
	options := minio.ListObjectsOptions{Prefix: b.keyPrefix + prefix, Recursive: true}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, fmt.Errorf("list %q in bucket %s: %w", prefix, b.name, object.Err)
		}
		files = append(files, File{Name: strings.TrimPrefix(object.Key, b.keyPrefix), SizeBytes: object.Size})
	}
	// The iterator ends without an error when ctx is cancelled.
	return files, ctx.Err()
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	if err := validateName(name); err != nil {
		return err
	}
	return b.classifyError(name, b.client.RemoveObject(ctx, b.name, b.keyPrefix+name, minio.RemoveObjectOptions{}))
}

func (b *bucket) classifyError(name string, err error) error {
	switch {
	case err == nil:
		return nil
	case minio.ToErrorResponse(err).Code == "NoSuchKey":
		return newMissingFileError(name)
	default:
		return fmt.Errorf("repository file %s in bucket %s: %w", name, b.name, err)
	}
}
