package incoming

import (
	"cmp"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// Target is the decoded URL of a request. All its strings but bucket are zeroed
// with the request.
type Target struct {
	Path        string
	Query       []model.Field
	Bucket, Key string
	// IsVirtualHosted reports that the bucket comes from the host.
	IsVirtualHosted bool
}

// ParseTarget decodes rawTarget into arena. domains is sorted longest first.
func ParseTarget(arena *wipe.Arena, rawTarget, host string, domains []string) (parsed Target, err error) {
	if !strings.HasPrefix(rawTarget, "/") {
		absolute, err := url.Parse(rawTarget)
		if err != nil || absolute.Host == "" {
			return parsed, model.ErrInvalidURI
		}
		rawTarget = absolute.RequestURI()
	}
	rawPath, rawQuery, _ := strings.Cut(rawTarget, "?")
	if parsed.Path, err = UnescapeText(arena, rawPath, '+'); err != nil {
		return parsed, err
	}
	if parsed.Query, err = ParseQuery(arena, rawQuery); err != nil {
		return parsed, err
	}
	if parsed.Bucket, parsed.IsVirtualHosted = findHostBucket(host, domains); parsed.IsVirtualHosted {
		parsed.Key = parsed.Path[1:]
	} else {
		parsed.Bucket, parsed.Key, _ = strings.Cut(parsed.Path[1:], "/")
	}
	// A key lookup can outlive the request that started it.
	parsed.Bucket = strings.Clone(parsed.Bucket)
	return parsed, nil
}

// ParseQuery decodes rawQuery into arena, and keeps the order of its parameters.
func ParseQuery(arena *wipe.Arena, rawQuery string) ([]model.Field, error) {
	if rawQuery == "" {
		return nil, nil
	}
	query := make([]model.Field, 0, strings.Count(rawQuery, "&")+1)
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if parameter == "" {
			continue
		}
		rawName, rawValue, _ := strings.Cut(parameter, "=")
		name, nameErr := UnescapeText(arena, rawName, ' ')
		value, valueErr := UnescapeText(arena, rawValue, ' ')
		if err := cmp.Or(nameErr, valueErr); err != nil {
			return nil, err
		}
		query = append(query, model.Field{Name: name, Value: value})
	}
	return query, nil
}

// UnescapeText decodes percent-encoded UTF-8, in which '+' stands for plusMeaning.
// Package url would leave a copy of the name on the heap.
func UnescapeText(arena *wipe.Arena, text string, plusMeaning byte) (string, error) {
	if strings.IndexByte(text, '%') >= 0 || strings.IndexByte(text, '+') >= 0 {
		decoded := arena.Reserve(len(text))
		for index := 0; index < len(text); index++ {
			character := text[index]
			switch character {
			case '+':
				character = plusMeaning
			case '%':
				value, err := strconv.ParseUint(text[index+1:min(index+3, len(text))], 16, 8)
				if index += 2; err != nil || index >= len(text) {
					return "", model.ErrInvalidURI
				}
				character = byte(value)
			}
			decoded = append(decoded, character)
		}
		text = wipe.AliasString(decoded)
	}
	if !utf8.ValidString(text) {
		return "", model.ErrInvalidURI
	}
	return text, nil
}

func findHostBucket(host string, domains []string) (bucket string, found bool) {
	hostname, _, _ := strings.Cut(host, ":")
	hostname = strings.ToLower(hostname)
	for _, domain := range domains {
		label, hasDomain := strings.CutSuffix(hostname, domain)
		if hasDomain && label == "" {
			break
		}
		if bucket, hasDot := strings.CutSuffix(label, "."); hasDomain && hasDot {
			return bucket, true
		}
	}
	return "", false
}
