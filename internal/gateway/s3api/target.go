package s3api

import (
	"cmp"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const maxKeyBytes = 1024

// target is the decoded URL of a request. All its strings but bucket are zeroed
// with the request.
type target struct {
	path        string
	query       []model.Field
	bucket, key string
	// isVirtualHosted reports that the bucket comes from the host.
	isVirtualHosted bool
}

// parseTarget decodes rawTarget into arena. domains is sorted longest first.
func parseTarget(arena *wipe.Arena, rawTarget, host string, domains []string) (parsed target, err error) {
	if !strings.HasPrefix(rawTarget, "/") {
		absolute, err := url.Parse(rawTarget)
		if err != nil || absolute.Host == "" {
			return parsed, model.ErrInvalidURI
		}
		rawTarget = absolute.RequestURI()
	}
	rawPath, rawQuery, _ := strings.Cut(rawTarget, "?")
	if parsed.path, err = unescapeText(arena, rawPath, '+'); err != nil {
		return parsed, err
	}
	if parsed.query, err = parseQuery(arena, rawQuery); err != nil {
		return parsed, err
	}
	if parsed.bucket, parsed.isVirtualHosted = findHostBucket(host, domains); parsed.isVirtualHosted {
		parsed.key = parsed.path[1:]
	} else {
		parsed.bucket, parsed.key, _ = strings.Cut(parsed.path[1:], "/")
	}
	// A key lookup can outlive the request that started it.
	parsed.bucket = strings.Clone(parsed.bucket)
	return parsed, nil
}

// parseQuery keeps the order of the parameters, and unlike url.ParseQuery
// accepts semicolons in them.
func parseQuery(arena *wipe.Arena, rawQuery string) ([]model.Field, error) {
	if rawQuery == "" {
		return nil, nil
	}
	query := make([]model.Field, 0, strings.Count(rawQuery, "&")+1)
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if parameter == "" {
			continue
		}
		rawName, rawValue, _ := strings.Cut(parameter, "=")
		name, nameErr := unescapeText(arena, rawName, ' ')
		value, valueErr := unescapeText(arena, rawValue, ' ')
		if err := cmp.Or(nameErr, valueErr); err != nil {
			return nil, err
		}
		query = append(query, model.Field{Name: name, Value: value})
	}
	return query, nil
}

// unescapeText decodes percent-encoded UTF-8, in which '+' stands for plusMeaning.
// Package url would leave a copy of the name on the heap.
func unescapeText(arena *wipe.Arena, text string, plusMeaning byte) (string, error) {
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

func validateNames(bucket, key string) error {
	switch {
	case !IsValidBucketName(bucket):
		return model.ErrInvalidBucketName
	case len(key) > maxKeyBytes:
		return model.ErrKeyTooLong
	}
	return nil
}

// IsValidBucketName reports whether name is a user ID: 1 to 63 characters of
// a-z, 0-9, '.', '_' and '-', starting with a letter or digit.
func IsValidBucketName(name string) bool {
	const maxBucketNameLength = 63
	for index := range len(name) {
		switch character := name[index]; {
		case character >= 'a' && character <= 'z', character >= '0' && character <= '9':
		case index > 0 && (character == '.' || character == '_' || character == '-'):
		default:
			return false
		}
	}
	return name != "" && len(name) <= maxBucketNameLength
}
