package repository

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// The environment variables that hold the credentials of an S3 repository. No
// other source of credentials is consulted.
const (
	AccessKeyVariable = "SHREDSTORE_BACKUP_ACCESS_KEY_ID"
	SecretKeyVariable = "SHREDSTORE_BACKUP_SECRET_ACCESS_KEY"
)

const maxIdleConnectionCount = 256

// getSharedTransport keeps connections alive across the repositories that a process opens.
var getSharedTransport = sync.OnceValues(func() (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true)
	if err == nil {
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
		transport.ResponseHeaderTimeout = 0 // An attemptMonitor bounds each attempt.
		transport.DialContext = resetOnClose(transport.DialContext)
	}
	return transport, err
})

type bucket struct {
	bucketLocation
	credentials *credentials.Credentials
	transport   http.RoundTripper
	// client is replaced when a response names the bucket's region.
	client     atomic.Pointer[regionalClient]
	unreadable unreadableDetector
	// hasVersions is set once a response has named a version, and lacksConditionalWrites once one has refused If-None-Match.
	hasVersions, lacksConditionalWrites atomic.Bool
}

type regionalClient struct {
	*minio.Core
	// region is empty if the library takes it from an AWS host name or asks the server.
	region string
}

func openBucket(location, accessKeyVariable, secretKeyVariable string) (Repository, error) {
	parsed, err := parseBucketLocation(location)
	if err != nil {
		return nil, err
	}
	accessKey, secretKey := os.Getenv(accessKeyVariable), os.Getenv(secretKeyVariable)
	if accessKey == "" || secretKey == "" {
		return nil, fmt.Errorf("an S3 repository requires %s and %s: %w", accessKeyVariable, secretKeyVariable, wire.ErrInvalid)
	}
	transport, err := getSharedTransport()
	if err != nil {
		return nil, err
	}
	b := &bucket{bucketLocation: parsed, credentials: credentials.NewStaticV4(accessKey, secretKey, ""), transport: transport}
	if err := b.selectRegion(parsed.region); err != nil {
		return nil, err
	}
	return b, nil
}

func (b *bucket) newClient(region string, transport http.RoundTripper) (*minio.Core, error) {
	client, err := minio.NewCore(b.endpoint.Host, &minio.Options{
		Creds: b.credentials, Secure: b.endpoint.Scheme == "https", Region: region, Transport: transport,
		// The library's own retries cover neither bodies nor stalls; see retryRequest.
		MaxRetries: 1,
	})
	if err != nil {
		return nil, fmt.Errorf("repository endpoint %s: %w", b.endpoint.Host, err)
	}
	// By default the library replaces an Amazon host with its dual-stack one, which private DNS does not cover.
	client.SetS3EnableDualstack(strings.Contains(b.endpoint.Host, "dualstack."))
	// It also replaces the host of a region that its table lacks with that of us-east-1. This setting pins the host, and
	// has no other effect. The library refuses it for a bucket name with a dot.
	regionalHost := "s3." + cmp.Or(region, s3utils.GetRegionFromURL(*b.endpoint)) + ".amazonaws.com"
	if strings.Replace(b.endpoint.Host, ".dualstack.", ".", 1) == regionalHost && !strings.Contains(b.name, ".") {
		client.SetS3TransferAccelerate(b.endpoint.Host)
	}
	return client, nil
}

func (b *bucket) selectRegion(region string) error {
	client, err := b.newClient(region, responseChecker{b.transport})
	if err == nil {
		b.client.Store(&regionalClient{Core: client, region: region})
	}
	return err
}

// runRequest is retryRequest. If the location names no region, it adopts the one that an error names, and so follows
// a redirect of Amazon's global endpoint. It never follows a Location header, which may name any host.
func (b *bucket) runRequest(ctx context.Context, attempt func(context.Context, *minio.Core) error) error {
	return retryRequest(ctx, func(ctx context.Context) error {
		client := b.client.Load()
		err := attempt(ctx, client.Core)
		response, _ := errors.AsType[minio.ErrorResponse](err)
		isOtherRegion := response.Region != "" && response.Region != client.region
		if isOtherRegion && b.region == "" && s3utils.GetRegionFromURL(*b.endpoint) == "" && b.selectRegion(response.Region) == nil {
			return fmt.Errorf("%w: %w", err, errRetryable)
		}
		return err
	})
}

func (b *bucket) Put(ctx context.Context, name string, content []byte) error {
	return b.putObject(ctx, name, content, minio.PutObjectOptions{})
}

func (b *bucket) putObject(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	digest := ComputeChecksum(content)
	options.DisableContentSha256 = true
	var maxOffset atomic.Int64
	defer trackUpload(len(content))()
	return b.accessFile(ctx, name, func(ctx context.Context, client *minio.Core) error {
		getMonitor(ctx).isUpload.Store(true)
		body := &monitoredReader{Reader: bytes.NewReader(content), monitor: getMonitor(ctx), maxOffset: &maxOffset}
		_, err := client.PutObject(ctx, b.name, b.keyPrefix+name, body, int64(len(content)),
			base64.StdEncoding.EncodeToString(digest[:]), "", options)
		return err
	})
}

func (b *bucket) Delete(ctx context.Context, name string) error { return b.deleteObject(ctx, name, "") }

func (b *bucket) deleteObject(ctx context.Context, name, versionID string) error {
	err := b.accessFile(ctx, name, func(ctx context.Context, client *minio.Core) error {
		return client.RemoveObject(ctx, b.name, b.keyPrefix+name, minio.RemoveObjectOptions{VersionID: versionID})
	})
	if ClassifyError(err) == ClassAbsent {
		return nil
	}
	return err
}

// accessFile runs a request for the file called name, and gives its error the sentinel of its cause.
func (b *bucket) accessFile(ctx context.Context, name string, attempt func(context.Context, *minio.Core) error) error {
	if err := validateName(name); err != nil {
		return err
	}
	err := b.runRequest(ctx, attempt)
	if err == nil {
		return nil
	}
	switch findCause(err) {
	case causeAbsent:
		return newMissingFileError(name)
	case causeArchived:
		err = fmt.Errorf("%w: %w", err, ErrArchived)
	case causeFull:
		err = fmt.Errorf("%w: %w", err, ErrFull)
	}
	return fmt.Errorf("repository file %s in bucket %s: %w", name, b.name, err)
}
