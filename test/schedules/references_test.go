package schedules

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestEachReferenceHasItsOwnHold(t *testing.T) {
	f := startWithUsers(t, "halina", "marek")
	f.RunCLI("hold", "set", "halina", "marek", "--reference", "case-A")
	f.RunCLI("hold", "set", "halina", "--reference", "case-B")
	f.RunCLI("hold", "set", "halina", "--reference", "case-C")
	f.RunCLI("erase", "halina", "--yes")
	_, err := f.Client.ReleaseHolds(t.Context(), client.HoldsRequest{Users: []string{"marek", "halina"}})
	if !errors.Is(err, client.ErrConflict) || !f.getSchedule("marek").IsHeld {
		t.Fatalf("release without a reference = %v, expected ErrConflict and no change", err)
	}
	f.expectCLI("hold release halina --yes", 1, "several holds")
	f.expectCLI("hold release halina --yes --reference case-a", 1, "no hold for")
	for range 2 {
		f.expectCLI("hold release halina --yes --reference case-A", 0, `for "case-B"`)
	}
	f.expectNote("halina", "")

	_, application := f.newKey("erase")
	holds := testutil.RequireValue(application.GetSchedules(t.Context(), "halina"))[0].ListOpenHolds()
	if len(holds) != 2 || holds[0].Reference != "" || holds[0].ReferenceHash == "" {
		t.Errorf("holds = %+v, expected two, without their texts", holds)
	}
	f.expectCLI("hold release halina --yes --all", 0, "Released holds: 1")
	f.WaitForReceipts("halina")
	if holds := f.getSchedule("halina").Holds; len(holds) != 3 || holds[0].Reference != "" {
		t.Errorf("holds = %+v, expected three, whose texts are erased", holds)
	}
}

func TestCancellationByReferenceKeepsOtherRequestsOfTheKey(t *testing.T) {
	f := startWithUsers(t, "halina", "marek", "olga")
	f.RunCLI("erase", "halina", "--yes", "--after", "30d", "--reference", "TICKET-1")
	expected := f.getSchedule("halina").DueAt
	f.RunCLI("erase", "halina", "marek", "--yes", "--after", "1d", "--suspend", "--reference", "WRONG-FILE")
	f.RunCLI("erase", "halina", "olga", "--yes", "--after", "2d")
	byKey := "erasure cancel --access-key " + f.AccessKey.ID
	f.expectCLI(byKey+" --request-reference WRONG-FILE --dry-run", 0, "Users with a request to cancel: 2")
	f.expectCLI(byKey+" --request-reference WRONG-FILE", 0, "Cancelled erasures: 2")
	f.expectCLI("erasure cancel olga --request-reference WRONG-FILE", 1, "olga: erasure scheduled")
	for range 2 {
		f.expectCLI("erasure cancel halina olga --without-reference", 0, "Cancelled erasures: 2")
	}
	if actual := f.getSchedule("halina"); len(actual.Requests) != 1 || actual.Requests[0].Reference != "TICKET-1" || !actual.DueAt.Equal(expected) {
		t.Errorf("schedule = %+v, expected only TICKET-1, due at %s", actual, expected)
	}
	f.expectNote("halina", "")
}
