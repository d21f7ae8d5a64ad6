package temporary

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/sys/strictjson"
)

// ResourcePrefix starts the ARN of a bucket or of its objects.
const ResourcePrefix = "arn:aws:s3:::"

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
	scope, _, err := parseResource(arn)
	scope.Actions = allActions
	return scope, err
}

func parseResource(arn string) (scope Scope, namesObjects bool, _ error) {
	resource, isS3 := strings.CutPrefix(arn, ResourcePrefix)
	bucket, pattern, namesObjects := strings.Cut(resource, "/")
	prefix, hasWildcard := strings.CutSuffix(pattern, "*")
	if !isS3 || strings.ContainsAny(bucket+prefix, "*?") || strings.Contains(prefix, "${") {
		return scope, false, fmt.Errorf("the resource %q is not %sBUCKET, BUCKET/KEY or BUCKET/PREFIX*", arn, ResourcePrefix)
	}
	return Scope{Bucket: bucket, Prefix: prefix, IsSingleKey: namesObjects && !hasWildcard}, namesObjects, nil
}

// ParsePolicy returns the scope of an IAM policy whose statements allow actions on one
// bucket and one prefix or key. Listings are limited to that prefix, whatever the
// policy says about them.
func ParsePolicy(document string) (Scope, error) {
	var policy struct {
		Version, ID string
		Statement   oneOrMany[statement]
	}
	if err := decodeStrictly(document, &policy); err != nil {
		return Scope{}, fmt.Errorf("the policy is not JSON with only Effect, Action, Resource and Condition in each statement: %w", err)
	}
	scope, err := findCommonResource(policy.Statement)
	for index := 0; index < len(policy.Statement) && err == nil; index++ {
		var actions Action
		actions, err = policy.Statement[index].findActions(scope.Prefix)
		scope.Actions |= actions
	}
	if err == nil && scope.Actions == 0 {
		err = errors.New("the policy allows no action on objects and no listing")
	}
	return scope, err
}

func findCommonResource(statements []statement) (common Scope, _ error) {
	hasObjects := false
	for _, current := range statements {
		for _, arn := range current.Resource {
			scope, namesObjects, err := parseResource(arn)
			switch {
			case err != nil:
				return common, err
			case common.Bucket != "" && scope.Bucket != common.Bucket, namesObjects && hasObjects && scope != common:
				return common, fmt.Errorf("the resource %q is a second bucket or prefix, and the limit is one", arn)
			case !hasObjects:
				common, hasObjects = scope, namesObjects
			}
		}
	}
	for _, current := range statements {
		if prefixes, _ := current.getListPrefixes(); !hasObjects && len(prefixes) > 0 {
			common.Prefix = strings.TrimSuffix(prefixes[0], "*")
		}
	}
	return common, nil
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

// findActions returns what the statement allows within prefix.
func (s *statement) findActions(prefix string) (actions Action, _ error) {
	if s.Effect != "Allow" {
		return 0, fmt.Errorf("the effect is %q, and only Allow is supported", s.Effect)
	}
	for _, pattern := range s.Action {
		for index, name := range actionNames {
			if isMatch, _ := path.Match(strings.ToLower(pattern), name); isMatch {
				actions |= 1 << index
			}
		}
	}
	listPatterns, err := s.getListPrefixes()
	coversPrefix := func(pattern string) bool {
		start, hasWildcard := strings.CutSuffix(pattern, "*")
		return start == prefix || hasWildcard && strings.HasPrefix(prefix, start)
	}
	switch {
	case err != nil || len(s.Resource) == 0:
		return 0, err
	case listPatterns != nil && !slices.ContainsFunc(listPatterns, coversPrefix):
		return 0, fmt.Errorf("the s3:prefix condition %q does not cover the prefix %q of the objects", listPatterns, prefix)
	case listPatterns != nil:
		actions &= listActions
	}
	return actions & s.findApplicableActions(), nil
}

// findApplicableActions returns the actions that IAM evaluates against the statement's
// resources: listings against a bucket's ARN, and all others against an object's.
func (s *statement) findApplicableActions() (actions Action) {
	for _, arn := range s.Resource {
		if strings.Contains(arn, "/") {
			actions |= objectActions
		} else {
			actions |= listActions
		}
	}
	return actions
}

// Intersect returns what both scopes allow, and false if that is nothing.
func Intersect(first, second Scope) (Scope, bool) {
	if len(first.Prefix) > len(second.Prefix) || first.Prefix == second.Prefix && first.IsSingleKey {
		first, second = second, first
	}
	second.Actions &= first.Actions
	isNested := first.Prefix == second.Prefix || !first.IsSingleKey && strings.HasPrefix(second.Prefix, first.Prefix)
	return second, first.Bucket == second.Bucket && isNested && second.Actions != 0
}
