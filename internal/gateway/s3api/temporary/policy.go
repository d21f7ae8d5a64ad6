package temporary

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/sys/strictjson"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// ResourcePrefix starts the ARN of a bucket or of its objects.
const ResourcePrefix = "arn:aws:s3:::"

// maxGrantCount bounds the time that each request spends on its scope.
const maxGrantCount = 32

var errTooManyGrants = fmt.Errorf("the policy names more than %d prefixes and keys", maxGrantCount)

// oneOrMany is a JSON array, or a single value that stands for an array of one.
type oneOrMany[Element any] []Element

func (l *oneOrMany[Element]) UnmarshalJSON(encoded []byte) error {
	if encoded[0] != '[' {
		encoded = slices.Concat([]byte("["), encoded, []byte("]"))
	}
	return decodeStrictly(string(encoded), (*[]Element)(l))
}

// decodeStrictly refuses unknown and repeated elements, because each may restrict a statement.
func decodeStrictly(text string, target any) error {
	return strictjson.Decode([]byte(text), target)
}

type statement struct {
	Sid, Effect      string
	Action, Resource oneOrMany[string]
	Condition        map[string]map[string]oneOrMany[string]
}

// ParseRole returns the scope of the ARN arn:aws:s3:::BUCKET[/PREFIX[*]].
func ParseRole(arn string) (Scope, error) {
	if bucket, prefix, _ := strings.Cut(arn, "/"); !strings.HasSuffix(prefix, "*") {
		arn = bucket + "/" + prefix + "*"
	}
	parsed, err := parseResource(arn)
	return Scope{Bucket: parsed.bucket, Prefix: parsed.Prefix, Actions: allActions}, err
}

// resource is the ARN of a bucket, or of objects. Its Grant has no actions.
type resource struct {
	bucket       string
	namesObjects bool
	Grant
}

func parseResource(arn string) (resource, error) {
	name, isS3 := strings.CutPrefix(arn, ResourcePrefix)
	bucket, pattern, namesObjects := strings.Cut(name, "/")
	prefix, hasWildcard := strings.CutSuffix(pattern, "*")
	if !isS3 || strings.ContainsAny(bucket+prefix, "*?") || strings.Contains(prefix, "${") {
		return resource{}, wipe.Errorf("the resource %q is not %sBUCKET, BUCKET/KEY or BUCKET/PREFIX*", arn, ResourcePrefix)
	}
	return resource{bucket, namesObjects, Grant{Prefix: prefix, IsSingleKey: namesObjects && !hasWildcard}}, nil
}

// ParsePolicy returns the scope of an IAM policy whose statements allow actions on prefixes and keys of one bucket.
func ParsePolicy(document string) (Scope, error) {
	var policy struct {
		Version, ID string
		Statement   oneOrMany[statement]
	}
	if err := decodeStrictly(document, &policy); err != nil {
		return Scope{}, wipe.Errorf("the policy is not JSON with only Effect, Action, Resource and Condition in each statement: %v", err)
	}
	bucket, named, err := findResources(policy.Statement)
	if err != nil {
		return Scope{}, err
	}
	var grants []Grant
	for index := range policy.Statement {
		added, err := policy.Statement[index].listGrants(named)
		if err != nil {
			return Scope{}, err
		}
		grants = append(grants, added...)
	}
	scope, exists := newScope(bucket, grants)
	if !exists {
		return Scope{}, errors.New("the policy allows no action on objects and no listing")
	} else if len(scope.OtherGrants) >= maxGrantCount {
		return Scope{}, errTooManyGrants
	}
	return scope, nil
}

// findResources returns the bucket of statements, and the prefixes and keys that their object ARNs name. If there is no
// such ARN, it returns the first pattern of each s3:prefix condition, or else the whole bucket.
func findResources(statements []statement) (bucket string, named []Grant, _ error) {
	var conditioned []Grant
	for _, current := range statements {
		for _, arn := range current.Resource {
			parsed, err := parseResource(arn)
			switch {
			case err != nil:
				return "", nil, err
			case bucket != "" && parsed.bucket != bucket:
				return "", nil, wipe.Errorf("the resource %q is a second bucket, and the limit is one", arn)
			case parsed.namesObjects && !slices.Contains(named, parsed.Grant):
				named = append(named, parsed.Grant)
			}
			if bucket = parsed.bucket; len(named) > maxGrantCount {
				return "", nil, errTooManyGrants
			}
		}
		if patterns, _ := current.getListPrefixes(); len(patterns) > 0 {
			conditioned = append(conditioned, Grant{Prefix: strings.TrimSuffix(patterns[0], "*")})
		}
	}
	switch {
	case len(named) > 0:
		return bucket, named, nil
	case len(conditioned) > 0:
		return bucket, conditioned, nil
	}
	return bucket, []Grant{{}}, nil
}

// getListPrefixes returns the values of the statement's s3:prefix condition, if any.
func (s *statement) getListPrefixes() (patterns []string, _ error) {
	for operator, keys := range s.Condition {
		patterns = keys["s3:prefix"]
		if len(s.Condition) > 1 || len(keys) > 1 || len(patterns) == 0 || operator != "StringLike" && operator != "StringEquals" {
			return nil, errors.New("the only supported condition is StringLike or StringEquals on s3:prefix")
		}
		if operator == "StringEquals" && strings.Contains(strings.Join(patterns, ""), "*") {
			return nil, errors.New("a wildcard in s3:prefix needs StringLike")
		}
	}
	return patterns, nil
}

// listGrants returns what the statement allows. named is the result of findResources. As in IAM, a listing
// action counts only on a bucket's ARN, and any other only on an object's and without a condition.
func (s *statement) listGrants(named []Grant) (grants []Grant, _ error) {
	if s.Effect != "Allow" {
		return nil, fmt.Errorf("the effect is %q, and only Allow is supported", s.Effect)
	}
	patterns, err := s.getListPrefixes()
	if err != nil {
		return nil, err
	}
	listed, actions := selectListedPrefixes(patterns, named), s.matchActions()
	if len(listed) == 0 && len(s.Resource) > 0 {
		return nil, wipe.Errorf("the s3:prefix condition %q has no PREFIX*, and names no prefix of the objects", strings.Join(patterns, ", "))
	}
	namesBucket := false
	for _, arn := range s.Resource {
		if parsed, _ := parseResource(arn); !parsed.namesObjects { // findResources has reported any error.
			namesBucket = true
		} else if patterns == nil {
			grants = append(grants, Grant{parsed.Prefix, parsed.IsSingleKey, actions & objectActions})
		}
	}
	for index := 0; namesBucket && index < len(listed); index++ {
		grants = append(grants, Grant{listed[index].Prefix, listed[index].IsSingleKey, actions & listActions})
	}
	return grants, nil
}

// selectListedPrefixes returns what a statement with the s3:prefix patterns may list. A pattern that covers some of
// named, or the absence of a condition, is limited to those, so a broad listing action shows no name outside them.
func selectListedPrefixes(patterns []string, named []Grant) (listed []Grant) {
	if patterns == nil {
		return named
	}
	for _, pattern := range patterns {
		start, hasWildcard := strings.CutSuffix(pattern, "*")
		covered := slices.DeleteFunc(slices.Clone(named), func(grant Grant) bool {
			return start != grant.Prefix && (!hasWildcard || !strings.HasPrefix(grant.Prefix, start))
		})
		if len(covered) == 0 && hasWildcard {
			covered = []Grant{{Prefix: start}}
		}
		listed = append(listed, covered...)
	}
	return listed
}

func (s *statement) matchActions() (actions Action) {
	for _, pattern := range s.Action {
		for index, name := range actionNames {
			if isMatch, _ := path.Match(strings.ToLower(pattern), name); isMatch {
				actions |= 1 << index
			}
		}
	}
	return actions
}
