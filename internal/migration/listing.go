package migration

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// listedObject is an entry of a listing.
type listedObject struct {
	Key, ETag string
	Size      int64
}

var errDiffersFromListing = errors.New("the source sent another size than it listed; the object may have changed since")

func (o listedObject) isFile() bool { return o.Size > 0 || !strings.HasSuffix(o.Key, "/") }

func (o listedObject) checkSize(sizeBytes int64) error {
	if sizeBytes != o.Size {
		return errDiffersFromListing
	}
	return nil
}

// objectPage is the response of ListObjectsV2 or ListObjects.
type objectPage struct {
	XMLName                                         xml.Name `xml:"ListBucketResult"`
	EncodingType, NextContinuationToken, NextMarker string
	IsTruncated                                     bool
	Contents                                        []listedObject
	Prefixes                                        []string `xml:"CommonPrefixes>Prefix"`
}

// fetchDocument repeats a GET until it succeeds or fails permanently, and decodes the response.
func fetchDocument[Document any](ctx context.Context, target location, query url.Values) (document Document, err error) {
	err = retryAttempts(ctx, 0, func(ctx context.Context) error {
		var decoded Document
		_, err := target.call(ctx, request{method: http.MethodGet, query: query}, &decoded)
		document = decoded
		return err
	})
	return document, err
}

// listPage returns one page with its keys decoded. If the server refuses ListObjectsV2, it
// removes list-type from query.
func (l location) listPage(ctx context.Context, query url.Values) (objectPage, error) {
	bucket := location{service: l.service, bucket: l.bucket}
	page, err := fetchDocument[objectPage](ctx, bucket, query)
	if isUnsupported(err) && query.Has("list-type") && !query.Has("continuation-token") {
		query.Del("list-type")
		page, err = fetchDocument[objectPage](ctx, bucket, query)
	}
	if page.EncodingType != "url" {
		return page, err
	}
	decodeKey := func(key *string) {
		decoded, decodeErr := url.QueryUnescape(*key)
		*key, err = decoded, cmp.Or(err, decodeErr)
	}
	decodeKey(&page.NextMarker)
	for index := range page.Prefixes {
		decodeKey(&page.Prefixes[index])
	}
	for index := range page.Contents {
		decodeKey(&page.Contents[index].Key)
	}
	return page, err
}

// listObjects calls visit for each object whose key starts with l.key. With a delimiter it
// also returns the common prefixes.
func (l location) listObjects(ctx context.Context, delimiter string, visit func(listedObject)) (prefixes []string, _ error) {
	query := url.Values{"list-type": {"2"}, "prefix": {l.key}, "encoding-type": {"url"}}
	if delimiter != "" {
		query.Set("delimiter", delimiter)
	}
	for {
		page, err := l.listPage(ctx, query)
		if err != nil {
			return nil, err
		}
		lastKey := ""
		for _, prefix := range page.Prefixes {
			prefixes, lastKey = append(prefixes, prefix), max(lastKey, prefix)
		}
		for _, object := range page.Contents {
			visit(object)
			lastKey = max(lastKey, object.Key)
		}
		switch marker := cmp.Or(page.NextMarker, lastKey); {
		case !page.IsTruncated:
			return slices.Compact(prefixes), nil // A marker may repeat the prefix that it names.
		case page.NextContinuationToken != "" && page.NextContinuationToken != query.Get("continuation-token"):
			query.Set("continuation-token", page.NextContinuationToken)
		case marker == "" || marker == query.Get("marker") || query.Has("continuation-token"):
			return nil, errors.New("a truncated listing has neither a new continuation token nor a new marker")
		default:
			query.Del("list-type")
			query.Set("marker", marker)
		}
	}
}

// listBuckets calls visit with the name of each bucket.
func (s *service) listBuckets(ctx context.Context, visit func(name string)) error {
	type bucketPage struct {
		Names             []string `xml:"Buckets>Bucket>Name"`
		ContinuationToken string
	}
	for query := (url.Values{}); ; {
		page, err := fetchDocument[bucketPage](ctx, location{service: s}, query)
		if err != nil {
			return err
		}
		for _, name := range page.Names {
			visit(name)
		}
		if page.ContinuationToken == "" {
			return nil
		}
		query.Set("continuation-token", page.ContinuationToken)
	}
}
