package history

import "testing"

func TestCheckChangedUsersFindsMissingAndErasedUsers(t *testing.T) {
	put := &Operation{Start: 10, End: 20, Request: Request{Kind: Put, User: "a"}, Reply: Reply{Status: OK}}
	erasure := &Operation{Start: 21, End: 25, Request: Request{Kind: RequestErasure, User: "a"}, Reply: Reply{Status: OK}}
	start, final, delivery := ChangedUsersPage{End: 1}, ChangedUsersPage{Start: 30, End: 40}, []string{"a"}
	for name, test := range map[string]struct {
		operations []*Operation
		pages      []ChangedUsersPage
		expected   Rule
	}{
		"delivered during the write":   {[]*Operation{put}, []ChangedUsersPage{start, {Start: 5, End: 15, Users: delivery}, final}, ""},
		"delivered before the write":   {[]*Operation{put}, []ChangedUsersPage{start, {Start: 2, End: 5, Users: delivery}, final}, RuleUserDelivered},
		"delivered after a final page": {[]*Operation{put}, []ChangedUsersPage{start, final, {Start: 50, End: 60, Users: delivery}}, RuleUserDelivered},
		"not yet delivered":            {[]*Operation{put}, []ChangedUsersPage{start, {Start: 30, End: 40, HasMore: true}}, ""},
		"erased and left out":          {[]*Operation{put, erasure}, []ChangedUsersPage{start, final}, ""},
		"erased and delivered":         {[]*Operation{put, erasure}, []ChangedUsersPage{start, {Start: 30, End: 40, Users: delivery}}, RuleErasedNotDelivered},
	} {
		violations := CheckChangedUsers(test.operations, test.pages)
		if len(violations) > 1 || (len(violations) == 0) != (test.expected == "") || len(violations) == 1 && violations[0].Rule != test.expected {
			t.Errorf("%s: violations = %v, expected %q", name, violations, test.expected)
		}
	}
}
