package main

import (
	"context"
	"encoding/xml"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const listingPageSize = 40

func parseListing(e *exchange, reply []byte) error {
	var page struct {
		IsTruncated bool
		Contents    []struct{ Key, ETag string }
	}
	err := xml.Unmarshal(reply, &page)
	e.Listing, e.IsTruncated = map[string]string{}, page.IsTruncated
	previousName := e.After
	for _, entry := range page.Contents {
		if entry.Key <= previousName || !strings.HasPrefix(entry.Key, e.Object) {
			return fmt.Errorf("the listing has %q after %q, expected a later name with prefix %q", entry.Key, previousName, e.Object)
		}
		e.Listing[entry.Key], previousName = strings.Trim(entry.ETag, `"`), entry.Key
	}
	return err
}

func (e *exchange) getLastListedName() string {
	return slices.Max(slices.AppendSeq([]string{e.After}, maps.Keys(e.Listing)))
}

// getListedValues returns the listing, with absentDigest for those of sortedNames that it covers and omits.
func (e *exchange) getListedValues(sortedNames []string) map[string]string {
	values, lastName := map[string]string{}, e.getLastListedName()
	firstIndex, _ := slices.BinarySearch(sortedNames, max(e.Object, e.After+"\x00"))
	for _, name := range sortedNames[firstIndex:] {
		if !strings.HasPrefix(name, e.Object) || (e.IsTruncated && name > lastName) {
			break
		}
		values[name] = absentDigest
	}
	maps.Copy(values, e.Listing)
	return values
}

// listAllObjects retries each page until its outcome is known or ctx ends.
func (c *client) listAllObjects(ctx context.Context, userID string) {
	for after := ""; ctx.Err() == nil; {
		switch e := c.sendExchange(ctx, &exchange{Operation: operationList, User: userID, After: after}, nil); {
		case !e.isDefinite():
			time.Sleep(retryDelay)
		case e.IsTruncated:
			after = e.getLastListedName()
		default:
			return
		}
	}
}

// checkListingIsSnapshot requires an instant at which all values of one page were current.
func (r *report) checkListingIsSnapshot(e *exchange, values map[string]string, registers map[string]*register) {
	var newestName, oldestName string
	newestStart, oldestEnd := int64(0), never
	for name, digest := range values {
		if registers[name] == nil {
			continue
		}
		earliest, latest := registers[name].getLifetime(digest, e)
		if earliest > newestStart {
			newestName, newestStart = name, earliest
		}
		if latest < oldestEnd {
			oldestName, oldestEnd = name, latest
		}
	}
	if oldestEnd < newestStart {
		r.addViolation(promiseDurability, "%s: its value of %q was replaced by %d, and that of %q not written before %d",
			e, oldestName, oldestEnd, newestName, newestStart)
	}
	r.addEvidence(promiseDurability, "listing pages checked as snapshots")
}
