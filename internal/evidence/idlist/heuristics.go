package idlist

import (
	"regexp"
	"strings"

	"github.com/harbornote/shredstore/client"
)

const (
	subjectWords = `(user|account|customer|member|client|bucket|subject|id|uid|uuid|guid|identifier|login|handle|name)s?`
	headerWords  = subjectWords + `|closed|deleted|erased?|purge|to|list|number|key|value|column1`
)

var (
	headerPattern   = regexp.MustCompile(`(?i)^((` + headerWords + `)[ ._:-]*)+$|[ ._-]ids?$`)
	titlePattern    = regexp.MustCompile(`(?i)\b(users|accounts|customers|members|ids|export|exported|report|list)\b`)
	artifactPattern = regexp.MustCompile(`^(total|null|none|nan|undefined|[0-9]+\.0+|[0-9]\.[0-9]+e[0-9]+)$`)
)

var wordSeparatorReplacer = strings.NewReplacer(" ", "_", "-", "_")

// normalizeColumnName makes "User ID" equal to "user_id".
func normalizeColumnName(name string) string {
	return wordSeparatorReplacer.Replace(strings.ToLower(name))
}

// resemblesHeader reports whether cell is a usual name of an ID column.
func resemblesHeader(cell string) bool { return headerPattern.MatchString(cell) }

// isCaption reports whether cell is a header or title that cannot be a user ID.
// A mistyped ID such as "Halina" is not a caption.
func isCaption(cell string) bool {
	if client.ValidateUserID(cell) == nil {
		return false
	}
	isSentence := strings.Contains(cell, " ") && cell != strings.ToLower(cell) && !strings.Contains(cell, ": ")
	return resemblesHeader(cell) || isSentence && titlePattern.MatchString(cell)
}

// resemblesExportArtifact reports whether userID is what an export writes for a
// total row, a missing value, or a numeric ID that it converted to floating point.
func resemblesExportArtifact(userID string) bool { return artifactPattern.MatchString(userID) }
