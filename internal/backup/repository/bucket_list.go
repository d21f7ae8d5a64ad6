package repository

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// maxListingRestartCount bounds how often a listing starts again because its continuation token was rejected.
const maxListingRestartCount = 3

// archivalStorageClasses are those whose objects must be restored before a read. The archive tiers of
// INTELLIGENT_TIERING do not show in a listing.
var archivalStorageClasses = []string{"GLACIER", "DEEP_ARCHIVE"}

// listing is the state that the attempts at one List share.
type listing struct {
	prefix string
	files  []File
	// token continues the listing. It is empty before the first page.
	token        string
	seenTokens   map[string]bool
	restartCount int
}

// List accepts pages that are empty, unsorted or overlapping. After an error it continues with the page that failed.
func (b *bucket) List(ctx context.Context, prefix string) ([]File, error) {
	state := &listing{prefix: prefix, seenTokens: map[string]bool{}}
	err := b.runRequest(ctx, func(ctx context.Context, client *minio.Core) error { return b.continueListing(ctx, client, state) })
	if err != nil {
		return nil, fmt.Errorf("list %q in bucket %s: %w", prefix, b.name, err)
	}
	slices.SortFunc(state.files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(state.files, func(a, b File) bool { return a.Name == b.Name }), nil
}

func (b *bucket) continueListing(ctx context.Context, client *minio.Core, state *listing) error {
	region, err := client.GetBucketLocation(ctx, b.name)
	if err != nil {
		return err
	}
	// The only call of the library that exposes pages takes no context.
	pager, err := b.newClient(region, contextTransport{ctx: ctx, next: responseChecker{b.transport}})
	if err != nil {
		return err
	}
	for {
		page, err := pager.ListObjectsV2(b.name, b.keyPrefix+state.prefix, "", state.token, "", 0)
		if err != nil {
			return state.handleError(err)
		}
		if page.IsTruncated && state.seenTokens[page.NextContinuationToken] {
			return errors.New("the server has repeated a continuation token, so the listing would not end")
		}
		for _, object := range page.Contents {
			if name, isInside := strings.CutPrefix(object.Key, b.keyPrefix); isInside && strings.HasPrefix(name, state.prefix) {
				state.files = append(state.files, describeObject(name, &object))
			}
		}
		if !page.IsTruncated {
			return nil
		}
		state.token, state.seenTokens[page.NextContinuationToken] = page.NextContinuationToken, true
		getMonitor(ctx).recordProgress()
	}
}

func describeObject(name string, object *minio.ObjectInfo) File {
	file := File{Name: name, SizeBytes: object.Size, MayBeArchived: slices.Contains(archivalStorageClasses, object.StorageClass)}
	_ = file.Checksum.UnmarshalText([]byte(strings.Trim(object.ETag, `"`))) // Any other ETag leaves it zero.
	return file
}

// handleError restarts the listing if its token may have expired.
func (l *listing) handleError(err error) error {
	if l.token == "" || findCause(err) != causeRejected || l.restartCount == maxListingRestartCount {
		return err
	}
	*l = listing{prefix: l.prefix, seenTokens: map[string]bool{}, restartCount: l.restartCount + 1}
	return fmt.Errorf("%w: %w", err, errRetryable)
}

// contextTransport sends each request with ctx.
type contextTransport struct {
	ctx  context.Context
	next http.RoundTripper
}

func (t contextTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.next.RoundTrip(request.WithContext(t.ctx))
}
