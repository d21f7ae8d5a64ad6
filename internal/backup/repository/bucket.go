package repository

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"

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

const (
	maxIdleConnectionCount = 256
	// minResumedFileCount sorted names show that a server lists in order.
	minResumedFileCount = 100
	// maxPreallocatedBytes bounds the memory that a response's Content-Length alone can claim.
	maxPreallocatedBytes = 64 << 20
)

// getSharedTransport keeps connections alive across the repositories that a process opens.
var getSharedTransport = sync.OnceValues(func() (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true)
	if err == nil {
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
		transport.ResponseHeaderTimeout = 0 // A stallDetector bounds each attempt.
	}
	return transport, err
})

type bucket struct {
	client *minio.Core
	name   string
	// keyPrefix is empty or ends with a slash.
	keyPrefix  string
	unreadable unreadableDetector
}

func openBucket(location, accessKeyVariable, secretKeyVariable string) (Repository, error) {
	errSyntax := fmt.Errorf("repository URL must have the form s3://BUCKET[/PREFIX]?endpoint=http[s]://HOST[:PORT][&region=REGION]: %w", wire.ErrInvalid)
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "s3" || parsed.Host == "" || parsed.User != nil {
		return nil, errSyntax
	}
	endpoint, err := url.Parse(parsed.Query().Get("endpoint"))
	if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
		return nil, errSyntax
	}
	accessKey, secretKey := os.Getenv(accessKeyVariable), os.Getenv(secretKeyVariable)
	if accessKey == "" || secretKey == "" {
		return nil, fmt.Errorf("an S3 repository requires %s and %s: %w", accessKeyVariable, secretKeyVariable, wire.ErrInvalid)
	}
	transport, err := getSharedTransport()
	if err != nil {
		return nil, err
	}
	// Without a region, the client takes it from an AWS host name or asks the server.
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(accessKey, secretKey, ""),
		Secure: endpoint.Scheme == "https",
		Region: parsed.Query().Get("region"),
		// The library's own retries cover neither bodies nor stalls; see retryRequest.
		MaxRetries: 1,
		Transport:  responseChecker{transport},
	})
	if err != nil {
		return nil, fmt.Errorf("repository endpoint %s: %w", endpoint.Host, err)
	}
	keyPrefix := strings.TrimPrefix(strings.Trim(parsed.Path, "/")+"/", "/")
	return &bucket{client: client, name: parsed.Host, keyPrefix: keyPrefix}, nil
}

func (b *bucket) Put(ctx context.Context, name string, content []byte) error {
	digest := md5.Sum(content)
	return b.accessFile(ctx, name, func(ctx context.Context, detector stallDetector) error {
		body := &progressReader{Reader: bytes.NewReader(content), detector: detector}
		_, err := b.client.PutObject(ctx, b.name, b.keyPrefix+name, body, int64(len(content)),
			base64.StdEncoding.EncodeToString(digest[:]), "", minio.PutObjectOptions{DisableContentSha256: true})
		return err
	})
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	return b.readObject(ctx, name, minio.GetObjectOptions{})
}

func (b *bucket) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(length)-1); err != nil {
		return nil, fmt.Errorf("repository file %s: %w: %w", name, err, wire.ErrInvalid)
	}
	content, err := b.readObject(ctx, name, options)
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == minio.InvalidRange || (err == nil && len(content) != length) {
		return nil, newTruncatedFileError(name, offset, length)
	}
	return content, err
}

func (b *bucket) readObject(ctx context.Context, name string, options minio.GetObjectOptions) ([]byte, error) {
	var content bytes.Buffer
	unreadable := b.unreadable
	err := b.accessFile(ctx, name, func(ctx context.Context, detector stallDetector) error {
		err := b.attemptRead(ctx, name, options, detector, &content)
		if !mayIndicateDamage(err) {
			unreadable = b.unreadable
			return err
		}
		return unreadable.classifyFailure(err, func(probeName string) bool {
			err := b.attemptRead(ctx, probeName, minio.GetObjectOptions{}, detector, new(bytes.Buffer))
			return err == nil || minio.ToErrorResponse(err).Code == minio.NoSuchKey
		})
	})
	return content.Bytes(), err
}

func (b *bucket) attemptRead(ctx context.Context, name string, options minio.GetObjectOptions, detector stallDetector, content *bytes.Buffer) error {
	body, info, _, err := b.client.GetObject(ctx, b.name, b.keyPrefix+name, options)
	if err != nil {
		return err
	}
	defer body.Close()
	content.Reset()
	content.Grow(int(min(max(info.Size, 0), maxPreallocatedBytes)) + bytes.MinRead)
	if _, err := content.ReadFrom(&progressReader{Reader: body, detector: detector}); err != nil {
		return err
	} else if isErrorPage(content.Bytes()) {
		return fmt.Errorf("the response has a success status, but its body %.200q reports an error", content.Bytes())
	}
	return nil
}

func (b *bucket) List(ctx context.Context, prefix string) ([]File, error) {
	var files []File
	options := minio.ListObjectsOptions{Prefix: b.keyPrefix + prefix, Recursive: true}
	isSorted := true
	listRemainder := func(ctx context.Context, detector stallDetector) error {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				return object.Err
			}
			detector.recordProgress()
			name := strings.TrimPrefix(object.Key, b.keyPrefix)
			isSorted = isSorted && (len(files) == 0 || files[len(files)-1].Name < name)
			files = append(files, File{Name: name, SizeBytes: object.Size})
		}
		return ctx.Err() // The iterator ends without an error when ctx is canceled.
	}
	err := retryRequest(ctx, func(ctx context.Context, detector stallDetector) error {
		// Only a server that lists in order can continue after the last name.
		if options.StartAfter = ""; isSorted && len(files) >= minResumedFileCount {
			options.StartAfter = b.keyPrefix + files[len(files)-1].Name
		} else {
			files = nil
		}
		return listRemainder(ctx, detector)
	})
	if err != nil {
		return nil, fmt.Errorf("list %q in bucket %s: %w", prefix, b.name, err)
	}
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	return files, nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	err := b.accessFile(ctx, name, func(ctx context.Context, _ stallDetector) error {
		return b.client.RemoveObject(ctx, b.name, b.keyPrefix+name, minio.RemoveObjectOptions{})
	})
	if errors.Is(err, wire.ErrNotFound) {
		return nil
	}
	return err
}

// accessFile runs a request for the file called name, and classifies its error.
func (b *bucket) accessFile(ctx context.Context, name string, attempt func(context.Context, stallDetector) error) error {
	if err := validateName(name); err != nil {
		return err
	}
	err := retryRequest(ctx, attempt)
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.Code == minio.NoSuchKey:
		return newMissingFileError(name)
	case response.StatusCode == http.StatusInsufficientStorage || strings.HasSuffix(response.Code, "QuotaExceeded"):
		err = fmt.Errorf("%w: %w", err, ErrFull)
	}
	return fmt.Errorf("repository file %s in bucket %s: %w", name, b.name, err)
}
