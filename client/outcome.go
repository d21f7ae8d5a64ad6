package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// ErrOutcomeUnknown accompanies the error of a change that was sent and got no final answer, whether
// the cluster was unavailable or the context ended. The change may be in force, or take effect later.
var ErrOutcomeUnknown = errors.New("may be in force, or take effect later")

// changeDescriptions names the change of a route by its method and path, or the first segment of
// that. A route with an empty description changes nothing.
var changeDescriptions = map[string]string{
	"POST user-states": "", "POST receipts": "", "POST schedules": "", "POST receipt-log": "",
	"POST nodes/safe-to-stop": "", "POST backup-drills": "", "POST damage-checks": "", "POST partitions/returned/owners": "",

	"POST users":                       "the creation of the users",
	"POST erasures":                    "the erasure request",
	"POST erasure-cancellations":       "the cancellation",
	"POST holds":                       "the hold",
	"POST hold-releases":               "the release of the holds",
	"POST erasure-policy":              "the change of the minimum erasure delay",
	"POST policy":                      "the change of the policy",
	"POST preferred-zone":              "the change of the preferred zone",
	"POST bucket-defaults":             "the change of the bucket defaults",
	"POST backup-repository":           "the change of the backup repository",
	"POST access-keys":                 "the creation of an access key",
	"DELETE access-keys":               "the revocation of the access key",
	"POST tokens":                      "the creation of a join token",
	"DELETE tokens":                    "the revocation of the token",
	"POST tokens/retire-legacy":        "the retirement of the legacy tokens",
	"POST authority/rotate":            "the rotation of the authority",
	"POST nodes/drain":                 "the change of the node's drain",
	"POST disks/drain":                 "the change of the disk's drain",
	"POST nodes/maintenance":           "the change of the maintenance window",
	"POST nodes/remove":                "the removal of the node",
	"POST nodes/confirm":               "the confirmation of the node",
	"POST partitions/split":            "the split of the partition",
	"POST partitions/recover":          "the recovery of the partitions",
	"POST partitions/returned/discard": "the discarding of the returned replicas",
	"POST backup-jobs":                 "the submission of the job",
	"POST backup-cancellations":        "the cancellation of the job",
	"POST damage-deletions":            "the deletion of the damaged records",
	"POST quotas":                      "the change of the quota",
	"POST migrations":                  "the start of a user's migration",
}

// describeChange returns a name for what request changes, or "" if it only reads.
func describeChange(request Request, requestBody []byte) string {
	if request.Method == http.MethodGet {
		return ""
	}
	switch request.Path {
	case "policy", "erasure-policy":
		if body := string(requestBody); body == "{}" || body == "null" {
			return ""
		}
	case "partitions/recover":
		if body, isKnown := request.Body.(RecoveryRequest); isKnown && len(body.Survivors) == 0 {
			return ""
		}
	}
	firstSegment, _, _ := strings.Cut(request.Path, "/")
	for _, path := range []string{request.Path, firstSegment} {
		if description, isListed := changeDescriptions[request.Method+" "+path]; isListed {
			return description
		}
	}
	return "the request " + request.Method + " " + firstSegment
}

// mayTakeEffect reports whether an attempt that ended with err can have changed the cluster, or still can.
func mayTakeEffect(err error) bool {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return refusal.StatusCode >= http.StatusInternalServerError && refusal.StatusCode != http.StatusNotImplemented &&
			refusal.Code != adminapi.OutOfOrderCode && refusal.Code != adminapi.UpgradeIncompleteCode && !isJobNotAccepted(err)
	}
	return !isDialError(err) && !isMisconfigured(err)
}

// finalCodes are the refusals that the cluster stores as the outcome of all attempts of an administrative change, or
// that every attempt gets. Any other, such as that of a credential or a slow body, concerns one attempt.
var finalCodes = []string{"InvalidArgument", "NotFound", "ConditionalRequestConflict", "QuotaExceeded", adminapi.OutdatedPositionCode}

// isFinalRefusal reports whether err is the outcome of every attempt of request. Earlier releases store no refusal of a
// batch, and no outcome of another change of a partition, which this release stores only after that change.
func isFinalRefusal(request *Request, err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	firstSegment, _, _ := strings.Cut(request.Path, "/")
	isStored := !request.isAtRoot && firstSegment != "quotas" && firstSegment != "migrations"
	isMalformed := isRefusal && refusal.Code == "" && refusal.StatusCode == http.StatusBadRequest // A proxy refuses every copy.
	return isRefusal && isStored && (isMalformed || slices.Contains(finalCodes, refusal.Code))
}

// qualifyFailure returns the error of a call whose last attempt has ended with err. change is as from describeChange.
func qualifyFailure(request *Request, change string, err error) error {
	if change == "" || !request.wasDelivered || isFinalRefusal(request, err) {
		return err
	}
	if errors.Is(err, ErrInvalid) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) || errors.Is(err, ErrQuota) {
		// Callers take these classes to mean that nothing changed.
		err = fmt.Errorf("%w for an earlier attempt; the last was refused: %s", ErrUnavailable, err.Error())
	}
	return fmt.Errorf("no final answer arrived, so %s %w: %w", change, ErrOutcomeUnknown, err)
}

type changeObserverKey struct{}

// WithChangeObserver returns a context whose calls pass observe a description of each change that the
// cluster acknowledges. A program that fails in a later step can then report what is already in force.
func WithChangeObserver(ctx context.Context, observe func(description string)) context.Context {
	return context.WithValue(ctx, changeObserverKey{}, observe)
}

func reportChange(ctx context.Context, change string) {
	if observe, isSet := ctx.Value(changeObserverKey{}).(func(string)); isSet && change != "" {
		observe(change)
	}
}
