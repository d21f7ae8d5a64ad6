package client

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// HeldVersion is a version of an object that was overwritten, deleted or expired while
// its user was under a legal hold, or any version of a suspended user.
type HeldVersion struct {
	// ID names the held copy. It consists of hexadecimal digits.
	ID           string            `json:"id"`
	Key          string            `json:"key"`
	VersionID    string            `json:"version_id,omitempty"`
	SizeBytes    int64             `json:"size_bytes"`
	ETag         string            `json:"etag"`
	LastModified time.Time         `json:"last_modified"`
	Headers      map[string]string `json:"headers,omitempty"`
	Tags         map[string]string `json:"tags,omitempty"`
	// IsLive marks a version that S3 clients would see if the user were not suspended.
	IsLive bool `json:"live,omitempty"`
	// IsDamaged means that no replica has an intact copy. Only ID and IsLive are set then.
	IsDamaged bool `json:"damaged,omitempty"`
}

// HeldVersionsResponse is the response of GET held-versions/USER. A page may be empty.
type HeldVersionsResponse struct {
	Versions []HeldVersion `json:"versions"`
	// After is the after parameter of the next page, or empty on the last one.
	After string `json:"after,omitempty"`
}

// HeldContentResponse is the response of GET held-versions/USER/ID.
type HeldContentResponse struct {
	// Content holds some bytes from the offset parameter, and is empty only at the end.
	Content []byte `json:"content"`
}

// ListHeldVersions yields the held versions of a user in no useful order, and ends after
// an error. It needs both the hold and the read permission.
func (c *Client) ListHeldVersions(ctx context.Context, userID string) iter.Seq2[HeldVersion, error] {
	return func(yield func(HeldVersion, error) bool) {
		for after := ""; ; {
			var page HeldVersionsResponse
			if err := c.Call(ctx, Request{Method: http.MethodGet, Path: "held-versions/" + userID, Query: url.Values{"after": {after}}}, &page); err != nil {
				yield(HeldVersion{}, err)
				return
			}
			for _, version := range page.Versions {
				if !yield(version, nil) {
					return
				}
			}
			if after = page.After; after == "" {
				return
			}
		}
	}
}

// WriteHeldVersion writes the content of a version from ListHeldVersions to output.
func (c *Client) WriteHeldVersion(ctx context.Context, userID string, version HeldVersion, output io.Writer) error {
	if version.IsDamaged {
		return fmt.Errorf("held version %s is damaged on every replica", version.ID)
	}
	for offset := int64(0); offset < version.SizeBytes; {
		var part HeldContentResponse
		query := url.Values{"offset": {strconv.FormatInt(offset, 10)}}
		if err := c.Call(ctx, Request{Method: http.MethodGet, Path: "held-versions/" + userID + "/" + version.ID, Query: query}, &part); err != nil {
			return err
		}
		if len(part.Content) == 0 {
			return fmt.Errorf("held version %s ends after %d of %d bytes: %w", version.ID, offset, version.SizeBytes, io.ErrUnexpectedEOF)
		}
		if _, err := output.Write(part.Content); err != nil {
			return err
		}
		offset += int64(len(part.Content))
	}
	return nil
}
