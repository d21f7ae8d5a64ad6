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

// heldContentWait lets a response with 4 MiB of content pass a link of 100 kbit/s.
const heldContentWait = 10 * time.Minute

// ListHeldVersions yields the held versions of a user in no useful order, and ends after
// an error. It needs both the hold and the read permission.
func (c *Client) ListHeldVersions(ctx context.Context, userID string) iter.Seq2[HeldVersion, error] {
	return c.listHeldVersions(ctx, userID, url.Values{})
}

// ListAllHeldVersions is ListHeldVersions with the live versions of a held user too. It may yield a version twice. Once a live
// version is replaced, WriteHeldVersion fails with ErrNotFound, and a new listing has the copy that the hold has kept.
// The error wraps ErrInvalid before cluster version 5.
func (c *Client) ListAllHeldVersions(ctx context.Context, userID string) iter.Seq2[HeldVersion, error] {
	return c.listHeldVersions(ctx, userID, url.Values{"live": {"true"}})
}

func (c *Client) listHeldVersions(ctx context.Context, userID string, query url.Values) iter.Seq2[HeldVersion, error] {
	return func(yield func(HeldVersion, error) bool) {
		for after := ""; ; {
			var page HeldVersionsResponse
			query.Set("after", after)
			if err := c.Call(ctx, Request{Method: http.MethodGet, Path: "held-versions/" + userID, Query: query}, &page); err != nil {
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
		if err := c.Call(ctx, Request{Method: http.MethodGet, Path: "held-versions/" + userID + "/" + version.ID, Query: query, Wait: heldContentWait}, &part); err != nil {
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
