package schedules

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

func TestScheduleCanBeBroughtForwardOrCancelledButNotPostponed(t *testing.T) {
	f := startWithUsers(t, "halina", "marek")
	f.expectCLI("erase halina marek --after 30d --yes", 0, "halina: erasure scheduled, due ")
	first := f.getSchedule("halina")
	f.expectCLI("erase halina --after 60d --yes", 0, first.DueAt.Format(time.RFC3339))
	f.expectCLI("erasure list", 0, "subject "+first.Subject+": erasure scheduled")
	f.expectCLI("status", 0, "2 erasures waiting")
	f.expectCLI("receipt get halina --wait 0", 1, "scheduled")
	f.expectNote("halina", "")

	f.expectCLI("erasure cancel marek", 0, "marek: erasure cancelled")
	f.expectCLI("erasure cancel marek", 0, "Cancelled erasures: 1")
	if status, err := f.Client.GetErasure(t.Context(), "marek", 0); err != nil || status.State != client.ErasureCancelled {
		t.Fatalf("erasure = %+v, %v, expected a cancelled one", status, err)
	}
	f.expectCLI("erase halina --after 2s --yes", 0, "scheduled")
	dueAt := f.getSchedule("halina").DueAt
	leader := f.FindKeyLeader()
	leader.Kill()
	f.WaitForReceipts("halina")
	if time.Now().Before(dueAt) {
		t.Fatalf("the receipt came before %s", dueAt)
	}
	f.expectNote("halina", "UserErased")
	f.expectCLI("erasure cancel halina", 1, "halina: erasure complete")
	f.expectCLI("erasure cancel nobody", 1, "not requested")
	f.expectCLI("erasure list", 0, "There are none")
	f.expectNote("marek", "")
}

func TestMinimumDelayUndoesAStolenKeyWithOneCommand(t *testing.T) {
	f := startWithUsers(t, "halina", "marek")
	// More than a page, so that the cancellation has to continue.
	userIDs := []string{"halina", "marek"}
	for index := range client.MaxBatchUsers {
		userIDs = append(userIDs, fmt.Sprint("user-", index))
	}
	stolenKey, thief := f.newKey("erase")
	_, application := f.newKey("erase")
	f.expectCLI("policy --minimum-erasure-delay 30d", 1, "not confirmed")
	f.expectCLI("policy --minimum-erasure-delay 1h", 0, "1h")
	f.expectCLI("policy --minimum-erasure-delay 0", 0, "1h0m0s (0s from ")
	notBefore := time.Now().Add(48 * time.Hour).Truncate(time.Second)
	_, err := application.ScheduleErasures(t.Context(), client.ErasuresRequest{Users: []string{"marek"}, NotBefore: notBefore})
	harness.RequireNoError(t, err)

	earliest := time.Now().Add(time.Hour - time.Minute)
	erasures, err := thief.ScheduleErasures(t.Context(), client.ErasuresRequest{Users: userIDs, NotBefore: time.Now().Add(-time.Hour)})
	harness.RequireNoError(t, err)
	for _, erasure := range erasures {
		if erasure.State != client.ErasureScheduled || erasure.DueAt.Before(earliest) || erasure.DueAt.After(notBefore.Add(-time.Hour)) {
			t.Fatalf("erasure = %+v, expected that it is due in an hour", erasure)
		}
	}
	// A key without the admin permission cancels only its own requests.
	if kept, err := application.CancelErasures(t.Context(), client.CancellationsRequest{Users: []string{"halina"}}); err != nil || kept[0].State != client.ErasureScheduled {
		t.Fatalf("cancellation by another key = %+v, %v, expected no change", kept, err)
	}
	if err := application.CancelErasuresOfKey(t.Context(), stolenKey.ID, "", func([]client.Schedule) error { return nil }); !errors.Is(err, client.ErrDenied) {
		t.Fatalf("error = %v, expected %v", err, client.ErrDenied)
	}
	f.RunCLI("access-key", "revoke", stolenKey.ID)
	f.expectCLI("erasure cancel --access-key "+stolenKey.ID, 0, fmt.Sprint("Cancelled erasures: ", len(userIDs)))
	if remaining := f.RunCLI("erasure", "list"); strings.Count(remaining, "\n") != 1 || !f.getSchedule("marek").DueAt.Equal(notBefore) {
		t.Fatalf("remaining erasures = %q, expected only the application's at %s", remaining, notBefore)
	}
	f.expectNote("halina", "")
}

func TestReducedMinimumDelayTakesEffectAfterTheOldOne(t *testing.T) {
	f := startWithUsers(t, "halina", "marek")
	f.expectCLI("policy --minimum-erasure-delay 3s", 0, "3s")
	reducedAt := time.Now()
	f.expectCLI("policy --minimum-erasure-delay 0 --json", 0, `"reduced_erasure_delay_seconds": 0`)
	harness.WaitUntil(t, "the reduction is in force", func() error {
		policy, err := f.Client.UpdateErasurePolicy(t.Context(), client.ErasurePolicyRequest{})
		if err == nil && policy != (client.ErasurePolicy{GatewayLeaseSeconds: 30}) {
			err = fmt.Errorf("policy = %+v", policy)
		}
		return err
	})
	// A report of a clock is as old as its way to the leader.
	if elapsed := time.Since(reducedAt); elapsed < 2*time.Second {
		t.Fatalf("the reduction took %s, expected 3 s", elapsed)
	}
	if erasures, err := f.Client.RequestErasures(t.Context(), "halina"); err != nil || !erasures[0].State.HasStarted() {
		t.Fatalf("erasures = %+v, %v, expected an immediate one", erasures, err)
	}
}

func TestHeldUserKeepsHerRequestAndIsErasedAtTheRelease(t *testing.T) {
	f := startWithUsers(t, "halina", "marek")
	_, eraser := f.newKey("erase", "admin")
	if _, err := eraser.SetHolds(t.Context(), client.HoldsRequest{Users: []string{"halina"}}); !errors.Is(err, client.ErrDenied) {
		t.Fatalf("error without the hold permission = %v, expected %v", err, client.ErrDenied)
	}
	f.expectCLI("hold set halina halinna", 1, "halinna: erasure not requested; no such user")
	f.expectCLI("hold list", 0, f.getSchedule("halina").Subject)
	list := filepath.Join(t.TempDir(), "closed.txt")
	harness.RequireNoError(t, os.WriteFile(list, []byte("halina\nmarek\n"), 0o600))
	f.expectCLI("erase --yes --file "+list, 0, "halina: erasure held")
	f.WaitForReceipts("marek")
	f.expectCLI("hold set marek", 1, "marek: erasure complete")
	f.expectNote("halina", "")

	f.expectCLI("hold release --yes --file "+list, 1, "never held")
	f.expectCLI("hold release halina", 1, "1 waiting erasures")
	f.expectCLI("hold release halina --yes", 0, "Released holds: 1")
	f.WaitForReceipts("halina")
	f.expectNote("halina", "UserErased")
	if history := f.getSchedule("halina"); history.IsHeld || history.ReleasedAt.Before(history.HeldAt) || len(history.Requests) != 1 {
		t.Fatalf("schedule = %+v, expected a released hold and its request", history)
	}
}
