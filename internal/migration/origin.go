package migration

import (
	"context"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// A user who has deleted every object leaves no trace in the source. A bucket tag tells such a
// user from one who never was there, whose objects a run must not delete.
const originTagKey, selectedSuffix = adminapi.MigrationTagKey, adminapi.MigrationListedSuffix

var (
	errOtherOrigin = errors.New("the user has objects, the source has none, and no run has copied this prefix to the user; nothing was deleted")
	errOtherPrefix = errors.New("an earlier run copied another prefix or server to this user, so erasing either owner would erase both; " +
		"if only the endpoint has changed, add &server=HOST[:PORT] of the earlier one to the source; " +
		"if they are one person, remove the bucket's tag " + originTagKey)
	errEarlierRelease = errors.New("an earlier release began this user's migration, and recorded no write of the app. " +
		"Another client has written to the user if the app already uses it; otherwise continue with --assume-unused")
	errSelectedEarlier = errors.New("the user has objects and the source has none, but a run with --file may have switched the user " +
		"to this cluster; only --sync --file deletes them")
)

type tag struct{ Key, Value string }

type tagging struct {
	XMLName xml.Name `xml:"Tagging"`
	Tags    []tag    `xml:"TagSet>Tag"`
}

// origin is what the tags of a user's bucket say about earlier runs.
type origin struct {
	isThisSource, isOtherPrefix, wasSelected bool
	// isFromEarlierRelease implies isThisSource, as far as a tag without a server can show that.
	isFromEarlierRelease bool
}

// hashOrigin identifies the user's prefix on the server with serverName. The tags of
// release 0.4.0 and earlier have an empty serverName.
func (m *migration) hashOrigin(serverName string, user sourceUser) string {
	path := m.source.bucket + "/" + user.prefix
	if serverName != "" {
		path = serverName + "\x00" + path
	}
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(path)))
}

func (m *migration) readOrigin(ctx context.Context, user sourceUser) (found origin, _ error) {
	var document tagging
	err := retryAttempts(ctx, 0, func(ctx context.Context) (err error) {
		document, err = location{service: m.target, bucket: user.id}.readTags(ctx)
		return err
	})
	if err != nil && !hasStatus(err, http.StatusNotFound) {
		return found, err
	}
	for _, current := range document.Tags {
		if hash, hasSuffix := strings.CutSuffix(current.Value, selectedSuffix); current.Key == originTagKey {
			found.isFromEarlierRelease = hash == m.hashOrigin("", user)
			found.isThisSource = found.isFromEarlierRelease || hash == m.hashOrigin(m.serverName, user)
			found.isOtherPrefix, found.wasSelected = !found.isThisSource, hasSuffix
		}
	}
	return found, nil
}

// recordOrigin starts this run at the gateways, which also set the tag.
func (m *migration) recordOrigin(ctx context.Context, user sourceUser, previous origin) error {
	if previous.isOtherPrefix {
		return errOtherPrefix
	}
	isSelected := m.config.SelectedUserIDs != nil
	if m.config.Mode == ModeCheck {
		return nil
	}
	// A gateway of release 0.5.0 would resume the migration without that statement.
	if previous.isFromEarlierRelease && !m.config.AssumesUnused {
		return errEarlierRelease
	}
	body := adminapi.MigrationRequest{
		Origin: m.hashOrigin(m.serverName, user), Resume: previous.isThisSource, AssumesUnused: m.config.AssumesUnused, Run: m.target.run,
	}
	if isSelected {
		body.Origin += selectedSuffix
	}
	for {
		var response adminapi.MigrationResponse
		err := m.cluster.Call(ctx, client.Request{Method: http.MethodPost, Path: "migrations/" + user.id, Body: body}, &response)
		if err != nil || response.OtherRun == "" {
			return err
		}
		body.PreviousRun = response.OtherRun
	}
}

// checkSourceHasFile fails if the source, or a list of several users, has no file, as after their deletion.
func (m *migration) checkSourceHasFile(ctx context.Context, users []sourceUser) error {
	if m.config.SelectedUserIDs == nil || len(users) == 1 {
		if hasFile, err := m.source.containsFile(ctx); hasFile || err != nil {
			return err
		}
		return errors.New("the source has only directory markers; nothing was deleted")
	}
	// One user may have deleted every object, but a whole batch was more likely removed from the source.
	var listingErr error
	for _, user := range users {
		hasFile, err := location{m.source.service, m.source.bucket, user.prefix}.containsFile(ctx)
		if hasFile {
			return nil // The run reports the users whom it cannot list.
		} else if err == nil {
			continue
		}
		if _, outage := m.source.listFirstObject(ctx); outage != nil {
			return outage
		}
		listingErr = err
	}
	if listingErr != nil {
		return listingErr
	}
	return fmt.Errorf("the source has no object for any of the %d users, as below %q; nothing was deleted. To empty such a user, list that one alone, with --allow-empty", len(users), users[0].prefix)
}

// containsFile reports whether an object below l is no directory marker.
func (l location) containsFile(ctx context.Context) (hasFile bool, _ error) {
	ctx, stopListing := context.WithCancel(ctx)
	defer stopListing()
	_, err := l.listObjects(ctx, "", func(object listedObject) {
		if hasFile = hasFile || object.isFile(); hasFile {
			stopListing()
		}
	})
	if hasFile {
		return true, nil
	}
	return false, err
}

// findEmptiedUsers returns the users of the cluster who came from the source, and are not among
// sourceUsers, which is sorted by ID.
func (m *migration) findEmptiedUsers(ctx context.Context, sourceUsers []sourceUser) (emptied []sourceUser, _ error) {
	var mutex sync.Mutex
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(m.config.Concurrency)
	findSources := m.newSourceFinder()
	err := m.target.listBuckets(ctx, func(userID string) {
		if _, isInSource := slices.BinarySearchFunc(sourceUsers, sourceUser{id: userID}, compareUserIDs); isInSource {
			return
		}
		lookups.Go(func() error {
			for _, user := range findSources(userID) {
				found, err := m.readOrigin(ctx, user)
				switch {
				case hasCode(err, "UserSuspended"):
					m.recordOutcome(ctx, user, user.prefix, err)
					return nil
				case err != nil && !isUserErased(err):
					return err
				case found.isThisSource:
					mutex.Lock()
					emptied = append(emptied, user)
					mutex.Unlock()
					return nil
				}
			}
			m.updateResult(func(result *Result) { result.OtherUsers++ })
			return nil
		})
	})
	if err := errors.Join(lookups.Wait(), err); err != nil {
		return nil, fmt.Errorf("list the cluster's users: %w", err)
	}
	return emptied, nil
}
