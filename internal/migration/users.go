package migration

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/harbornote/shredstore/client"
)

// sourceUser is the prefix of one user in the source, and that user's ID.
type sourceUser struct{ prefix, id string }

// ReadUserMap reads a CSV file with the header "source,user". Each row gives the name
// after the source's prefix, and the ID of the user who gets its objects.
func ReadUserMap(input io.Reader) (map[string]string, error) {
	text, err := io.ReadAll(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	reader := csv.NewReader(bytes.NewReader(text))
	reader.FieldsPerRecord = 2
	// The header has no other punctuation, so it shows the separator.
	if index := bytes.IndexAny(text, ",;\t"); index >= 0 {
		reader.Comma = rune(text[index])
	}
	if header, err := reader.Read(); err != nil || !strings.EqualFold(header[0], "source") || !strings.EqualFold(strings.TrimSpace(header[1]), "user") {
		return nil, errors.New(`the first row is not the header "source,user"`)
	}
	userIDs := map[string]string{}
	for {
		remainder := text[reader.InputOffset():]
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return userIDs, nil
		} else if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		name, userID := strings.TrimSpace(row[0]), strings.TrimSpace(row[1])
		if name == "" && userID == "" {
			continue
		}
		if isQuoted := bytes.HasPrefix(bytes.TrimLeft(remainder, "\r\n"), []byte(`"`)); isQuoted {
			name = row[0]
		} else if name != row[0] {
			return nil, fmt.Errorf("line %d: the source name %q has surrounding spaces; remove them, or quote the name if they belong to it", line, row[0])
		}
		if err := client.ValidateUserID(userID); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if previous, isRepeated := userIDs[name]; isRepeated && previous != userID {
			return nil, fmt.Errorf("line %d: %q is already mapped to %q", line, name, previous)
		}
		userIDs[name] = userID
	}
}

func compareUserIDs(left, right sourceUser) int { return strings.Compare(left.id, right.id) }

// newSourceFinder returns a function that lists the prefixes of the source that map to a user ID.
func (m *migration) newSourceFinder() func(userID string) []sourceUser {
	if m.config.UserIDs == nil {
		return func(userID string) []sourceUser { return []sourceUser{{m.source.key + userID + "/", userID}} }
	}
	sources := make(map[string][]sourceUser, len(m.config.UserIDs))
	for name, userID := range m.config.UserIDs {
		sources[userID] = append(sources[userID], sourceUser{m.source.key + name + "/", userID})
	}
	return func(userID string) []sourceUser { return sources[userID] }
}

// findUsers returns the users of the run, and refuses it before its first write if two
// prefixes would share a user or if objects would be left out.
func (m *migration) findUsers(ctx context.Context) ([]sourceUser, error) {
	listUsers := m.listSourceUsers
	if m.config.SelectedUserIDs != nil {
		listUsers = m.listSelectedUsers
	}
	users, unassigned, err := listUsers(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the source: %w", err)
	}
	slices.SortFunc(users, compareUserIDs)
	for index := 1; index < len(users); index++ {
		if previous := users[index-1]; previous.id == users[index].id {
			return nil, fmt.Errorf("%q and %q are both mapped to the user %q, so erasing either would erase both", previous.prefix, users[index].prefix, previous.id)
		}
	}
	switch m.result.UnassignedNames = int64(len(unassigned)); {
	case len(unassigned) > 0 && !m.config.SkipsUnassigned && m.config.SelectedUserIDs != nil:
		return nil, fmt.Errorf("--map has no row for %d of the listed users, such as %q; nothing was copied", len(unassigned), unassigned[0])
	case len(unassigned) > 0 && !m.config.SkipsUnassigned:
		return nil, fmt.Errorf("%d names in the source give no valid user ID, such as %q; nothing was copied. Assign them with --map, or pass --skip-unassigned",
			len(unassigned), unassigned[:min(len(unassigned), 3)])
	case len(users) == 0:
		return nil, fmt.Errorf("the source has no keys of the form %sID/NAME", m.source.key)
	case m.config.SelectedUserIDs != nil || m.config.Mode == ModeCopy:
		return users, nil
	}
	emptied, err := m.findEmptiedUsers(ctx, users)
	return append(users, emptied...), err
}

// listSelectedUsers returns no user if the whole source is empty, as with a mistyped prefix.
func (m *migration) listSelectedUsers(ctx context.Context) (users []sourceUser, unassigned []string, _ error) {
	page, err := m.source.listFirstObject(ctx)
	if err != nil || len(page.Contents) == 0 && !page.IsTruncated {
		return nil, nil, err
	}
	findSources := m.newSourceFinder()
	for _, userID := range m.config.SelectedUserIDs {
		sources := findSources(userID)
		if users = append(users, sources...); len(sources) == 0 {
			unassigned = append(unassigned, userID)
		}
	}
	return users, unassigned, nil
}

func (m *migration) listSourceUsers(ctx context.Context) (users []sourceUser, unassigned []string, _ error) {
	prefixes, err := m.source.listObjects(ctx, "/", func(object listedObject) {
		if !isDirectoryMarker(object, m.source.key) {
			unassigned = append(unassigned, object.Key)
		}
	})
	for _, prefix := range prefixes {
		userID := strings.TrimSuffix(strings.TrimPrefix(prefix, m.source.key), "/")
		if m.config.UserIDs != nil {
			userID = m.config.UserIDs[userID]
		}
		if client.ValidateUserID(userID) == nil {
			users = append(users, sourceUser{prefix, userID})
		} else {
			unassigned = append(unassigned, prefix)
		}
	}
	return users, unassigned, err
}

// isDirectoryMarker reports an empty object that some tools store for a prefix.
func isDirectoryMarker(object listedObject, prefix string) bool {
	return object.Key == prefix && object.Size == 0
}

func (m *migration) hasPaddedName(user sourceUser) bool {
	name := strings.TrimSuffix(strings.TrimPrefix(user.prefix, m.source.key), "/")
	return name != strings.TrimSpace(name)
}
