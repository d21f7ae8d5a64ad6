package history

import (
	"fmt"
	"slices"
	"time"
)

// The rules that CheckChangedUsers enforces.
const (
	RuleUserDelivered      Rule = "the feed of changed users delivers the user of every acknowledged PUT"
	RuleErasedNotDelivered Rule = "the feed of changed users delivers no user whose erasure request was acknowledged"
)

// ChangedUsersPage is a successful request for the feed of changed users. Its times are on the scale of Operation.Start.
type ChangedUsersPage struct {
	Start, End time.Duration
	Users      []string
	HasMore    bool
}

// CheckChangedUsers checks pages, which one worker has read in this order. The first is the request without a cursor.
func CheckChangedUsers(operations []*Operation, pages []ChangedUsersPage) (violations []Violation) {
	deliveries, erasureStarts := map[string][]*ChangedUsersPage{}, map[string]time.Duration{}
	for index, page := range pages {
		for _, userID := range page.Users {
			deliveries[userID] = append(deliveries[userID], &pages[index])
		}
	}
	for _, operation := range operations {
		if start, isKnown := erasureStarts[operation.User]; (operation.Kind == RequestErasure || operation.Kind == ScheduleErasure) && (!isKnown || operation.Start < start) {
			erasureStarts[operation.User] = operation.Start
		}
		isDeliveredLater := func(page *ChangedUsersPage) bool { return page.Start > operation.End }
		if operation.Kind == RequestErasure && operation.Reply.Status == OK && slices.ContainsFunc(deliveries[operation.User], isDeliveredLater) {
			violations = append(violations, Violation{RuleErasedNotDelivered, operation.User, []*Operation{operation}})
		}
	}
	finalPages := slices.DeleteFunc(slices.Clone(pages), func(page ChangedUsersPage) bool { return page.HasMore })
	for _, write := range operations {
		if write.Kind != Put || write.Reply.Status != OK || len(pages) == 0 || write.Start <= pages[0].End {
			continue
		}
		index := slices.IndexFunc(finalPages, func(page ChangedUsersPage) bool { return page.Start > write.End })
		if index < 0 {
			continue
		}
		deadline := finalPages[index].End
		isInTime := func(page *ChangedUsersPage) bool { return page.End >= write.Start && page.End <= deadline }
		erasureStart, mayBeErased := erasureStarts[write.User]
		if isErased := mayBeErased && erasureStart <= deadline; !isErased && !slices.ContainsFunc(deliveries[write.User], isInTime) {
			violations = append(violations, Violation{RuleUserDelivered, fmt.Sprintf("%s is missing at %s", write.User, deadline), []*Operation{write}})
		}
	}
	return violations
}
