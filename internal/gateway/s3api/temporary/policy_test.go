package temporary

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func formatPolicy(statements ...string) string {
	text := `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", ` + strings.Join(statements, `}, {"Effect": "Allow", `) + `}]}`
	return strings.ReplaceAll(text, "ARN:", ResourcePrefix)
}

func TestPolicyGivesScope(t *testing.T) {
	const readPhotos, listBucket = `"Action": "s3:GetObject", "Resource": "ARN:u/photos/*"`, `"Action": "s3:ListBucket", "Resource": "ARN:u"`
	for policy, expected := range map[string]Scope{
		formatPolicy(`"Action": "s3:*", "Resource": ["ARN:u", "ARN:u/*"]`):               {Bucket: "u", Actions: allActions},
		formatPolicy(`"Action": "s3:*", "Resource": "ARN:u"`):                            {Bucket: "u", Actions: listActions},
		formatPolicy(`"Action": ["s3:putobject"], "Resource": "ARN:u/a"`):                {Bucket: "u", Prefix: "a", IsSingleKey: true, Actions: PutObject},
		formatPolicy(`"Action": "s3:*", "Resource": "ARN:u/*"`):                          {Bucket: "u", Actions: objectActions},
		formatPolicy(listBucket, readPhotos):                                             {Bucket: "u", Prefix: "photos/", Actions: GetObject | ListBucket},
		formatPolicy(readPhotos, `"Action": "s3:PutObject", "Resource": "ARN:u"`):        {Bucket: "u", Prefix: "photos/", Actions: GetObject},
		formatPolicy(listBucket + `, "Condition": {"StringLike": {"s3:prefix": "a/*"}}`): {Bucket: "u", Prefix: "a/", Actions: ListBucket},
		formatPolicy(readPhotos, `"Action": "s3:*", "Resource": "ARN:u/photos/*", "Condition": {"StringLike": {"s3:prefix": "photos/*"}}`): {
			Bucket: "u", Prefix: "photos/", Actions: GetObject,
		},
	} {
		if actual, err := ParsePolicy(policy); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("ParsePolicy(%s) = %+v, %v, expected %+v", policy, actual, err, expected)
		}
	}
}

func TestEachPrefixKeepsItsOwnActions(t *testing.T) {
	const objects = `"Action": "s3:GetObject", "Resource": ["ARN:u/photos/*", "ARN:u/notes/*"]}, {"Effect": "Allow", ` +
		`"Action": "s3:PutObject", "Resource": ["ARN:u/notes/*", "ARN:u/avatar"]`
	const listBucket = `"Action": "s3:ListBucket", "Resource": "ARN:u"`
	for listing, expected := range map[string]string{
		`"Action": "s3:PutObject", "Resource": "ARN:u"`: "",
		listBucket: "photos/ notes/a",
		listBucket + `, "Condition": {"StringLike": {"s3:prefix": "*"}}`:                         "photos/ notes/a",
		listBucket + `, "Condition": {"StringLike": {"s3:prefix": ["", "notes/*", "shared/*"]}}`: "notes/a shared/",
		listBucket + `, "Condition": {"StringEquals": {"s3:prefix": "photos/"}}`:                 "photos/",
	} {
		scope, err := ParsePolicy(formatPolicy(objects, listing))
		for action, expected := range map[Action]string{ListBucket: expected, GetObject: "photos/ notes/a", PutObject: "notes/a avatar", DeleteObject: ""} {
			var allowed []string
			for _, name := range []string{"", "photos/", "notes/a", "avatar", "avatar2", "shared/"} {
				if scope.Allows(action, "u", name, false) {
					allowed = append(allowed, name)
				}
			}
			if err != nil || !slices.Equal(allowed, strings.Fields(expected)) {
				t.Errorf("with %s, action %d is allowed on %q with error %v, expected %q", listing, action, allowed, err, expected)
			}
		}
	}
}

func TestPolicyThatScopeCannotExpressIsRefused(t *testing.T) {
	const readAll = `"Action": "s3:GetObject", "Resource": "ARN:u/*"`
	var manyPrefixes []string
	for index := range maxGrantCount + 1 {
		manyPrefixes = append(manyPrefixes, fmt.Sprintf(`"Action": "s3:GetObject", "Resource": "ARN:u/%d/*"`, index))
	}
	for _, policy := range []string{
		"", "{}", "null", formatPolicy(readAll) + "{}",
		strings.Replace(formatPolicy(readAll, readAll), "Allow", "Deny", 1),
		formatPolicy(`"Action": "s3:*", "Resource": "*"`),
		formatPolicy(`"Action": "s3:*", "Resource": "ARN:u*"`),
		formatPolicy(`"Action": "s3:*", "Resource": "ARN:u/*.jpg"`),
		formatPolicy(`"Action": "s3:*", "Resource": "ARN:u/${aws:userid}/*"`),
		formatPolicy(`"Action": "s3:*"`),
		formatPolicy(`"Action": "s3:ListBucket", "Resource": "ARN:u/*"`),
		formatPolicy(`"Action": "s3:PutBucketCors", "Resource": "ARN:u"`),
		formatPolicy(manyPrefixes...),
		formatPolicy(readAll, `"Action": "s3:ListBucket", "Resource": "ARN:other"`),
		formatPolicy(readAll + `, "NotResource": "ARN:u/private/*"`),
		formatPolicy(readAll + `, "Condition": {"IpAddress": {"aws:SourceIp": "192.0.2.0/24"}}`),
		formatPolicy(readAll, `"Action": "s3:ListBucket", "Resource": "ARN:u", "Condition": {"StringLike": {"s3:prefix": "a/"}}`),
	} {
		if scope, err := ParsePolicy(policy); err == nil {
			t.Errorf("ParsePolicy(%s) = %+v, expected an error", policy, scope)
		}
	}
}

func TestIntersectionAllowsOnlyWhatBothAllow(t *testing.T) {
	var scopes []Scope
	names := []string{"", "a", "a/", "a/b", "b"}
	for _, name := range names {
		scopes = append(scopes, Scope{"u", name, false, allActions, nil}, Scope{"u", name, true, GetObject, nil}, Scope{"v", name, false, ListBucket, nil},
			Scope{"u", name, false, ListBucket, []Grant{{"a/", false, GetObject}, {"b", true, GetObject}}})
	}
	for _, first := range scopes {
		for _, second := range scopes {
			common, exists := Intersect(first, second)
			for _, name := range names {
				for _, action := range []Action{GetObject, ListBucket} {
					expected := first.Allows(action, "u", name, false) && second.Allows(action, "u", name, false)
					if actual := exists && common.Allows(action, "u", name, false); actual != expected {
						t.Errorf("%+v and %+v: action %d on %q allowed = %t", first, second, action, name, actual)
					}
				}
			}
		}
	}
}
