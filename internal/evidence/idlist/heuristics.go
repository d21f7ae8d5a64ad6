package idlist

import (
	"bytes"
	"regexp"
	"strings"

	"github.com/harbornote/shredstore/client"
)

const (
	subjectWords = `(user|account|customer|member|client|bucket|subject|id|uid|uuid|guid|identifier|login|handle|name|owner|tenant|subscriber|person|profile|email)s?`
	headerWords  = subjectWords + `|closed|deleted|erased?|purge|to|list|number|key|value|column1`
)

var (
	headerPattern   = regexp.MustCompile(`(?i)^((` + headerWords + `)[ ._:-]*)+$|[ ._-]ids?$`)
	titlePattern    = regexp.MustCompile(`(?i)\b(users|accounts|customers|members|ids|export|exported|report|list)\b`)
	artifactPattern = regexp.MustCompile(`^(total|null|none|nan|undefined|[0-9]+\.0+|[0-9]\.[0-9]+e[0-9]+)$`)
	// splitNumberPattern matches a prefix such as 481,190,700, 48,11,907 or 4,81E+08.
	splitNumberPattern = regexp.MustCompile(`^([1-9][0-9]{0,2}((,[0-9]{2,3})*,[0-9]{3}(\.0+)?|,[0-9]+[eE]\+?[0-9]+))(,|$)`)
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

// resemblesSplitNumber reports whether cells[index] and adjacent cells form one number if
// they are joined with commas.
func resemblesSplitNumber(cells []string, index int) bool {
	const maxGroupCount = 10
	for start := max(index-maxGroupCount, 0); start <= index && start < len(cells)-1; start++ {
		match := splitNumberPattern.FindStringSubmatch(strings.Join(cells[start:min(index+maxGroupCount, len(cells))], ","))
		if match != nil && start+strings.Count(match[1], ",") >= index {
			return true
		}
	}
	return false
}

// startsWithComment reports whether the first line of text that is not blank starts with "# ".
func startsWithComment(text []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(text, " \n"), []byte("# "))
}

// resemblesComment reports whether the first cell of a row starts with a usual comment marker.
func resemblesComment(cell string) bool {
	cell = strings.TrimPrefix(cell, "\ufeff")
	return strings.HasPrefix(cell, "#") || strings.HasPrefix(cell, "//") || strings.HasPrefix(cell, "--") && strings.Trim(cell, "-") != ""
}
