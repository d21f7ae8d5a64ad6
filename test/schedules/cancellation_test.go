package schedules

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

func newScheduledRequest(userID string, suspends bool) client.ErasuresRequest {
	return client.ErasuresRequest{Users: []string{userID}, NotBefore: time.Now().Add(time.Hour), Suspend: suspends}
}

// scheduleWithNewKey returns the ID of the access key that made the request.
func (f *fixture) scheduleWithNewKey(userID string) string {
	key, application := f.newKey("erase")
	harness.RequireNoError(f.t, getError(application.ScheduleErasures(f.t.Context(), newScheduledRequest(userID, false))))
	return key.ID
}

func TestCancellingAnotherKeysRequestNeedsConfirmation(t *testing.T) {
	f := startWithUsers(t, "halina", "marek")
	otherKey := f.scheduleWithNewKey("marek")
	f.expectCLI("erase halina marek --after 30d --yes", 0, "scheduled")
	f.expectCLI("erasure cancel halina marek", 1, "other keys requested for 1 user (marek)")
	f.expectCLI("erasure cancel halina marek --dry-run --yes", 0, "marek: would cancel the request of "+otherKey)
	f.expectCLI("erasure cancel --dry-run --access-key "+otherKey, 0, "Users with a request to cancel: 1.")
	if halina, marek := f.getSchedule("halina"), f.getSchedule("marek"); len(halina.Requests) != 1 || len(marek.Requests) != 2 {
		t.Fatalf("schedules = %+v and %+v, expected all 3 requests", halina, marek)
	}
	f.expectCLI("erasure cancel halina", 0, "halina: erasure cancelled\n")
	f.expectCLI("erasure cancel marek --yes --json", 0, `"cancelled_other_keys":true`)
}

func TestCancellingWithTheWrongKeyFailsDespiteAnEarlierCancellation(t *testing.T) {
	f := startWithUsers(t, "halina")
	command := "erasure cancel halina --access-key " + f.scheduleWithNewKey("halina")
	f.expectCLI(command, 0, "cancelled")
	f.scheduleWithNewKey("halina")
	f.expectCLI(command, 1, "scheduled")
}

func TestCancellationOfAnotherKeyIsNotTakenForAnEarlierRun(t *testing.T) {
	f := startWithUsers(t, "halina")
	command := "erasure cancel halina --access-key "
	cancelledKey, remainingKey := f.scheduleWithNewKey("halina"), f.scheduleWithNewKey("halina")
	f.expectCLI(command+cancelledKey, 0, "scheduled")
	f.expectCLI(command+cancelledKey, 0, "scheduled")
	unusedKey, _ := f.newKey("erase")
	f.expectCLI(command+unusedKey.ID, 1, "were not cancelled")
	f.expectCLI(command+remainingKey[:len(remainingKey)-1], 1, "were not cancelled")
}

func TestScheduledErasureOfUnknownIDBlocksItsCreation(t *testing.T) {
	f := startWithUsers(t, "halina")
	f.RunCLI("policy", "--minimum-erasure-delay", "1h")
	f.expectCLI("erase halina marek --include-unknown --yes", 0, "scheduled")
	if err := getError(f.gateways[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("marek")})); harness.GetErrorCode(err) != "UserErased" {
		t.Fatalf("CreateBucket error = %v, expected UserErased", err)
	}
	f.expectCLI("user create halina", 0, "halina: exists")
	f.expectCLI("user create marek olga", 1, "olga: created")
	f.expectCLI("erasure cancel marek", 0, "cancelled")
	f.expectCLI("user create marek", 0, "marek: created")
	if !f.isListed("marek") {
		t.Fatal("the created bucket is not listed")
	}
}
