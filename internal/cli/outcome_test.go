package cli

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// runInterrupted runs commandLine against a gateway that has responses, by method and path. The
// first other request interrupts the command, as SIGINT does. It returns the command's output.
func runInterrupted(t *testing.T, commandLine string, responses map[string]string) string {
	startStubGateway(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if response, found := responses[r.Method+" "+strings.TrimPrefix(r.URL.Path, "/_shredstore/v1/")]; found {
			fmt.Fprint(w, response)
			return
		}
		interrupt()
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	t.Setenv("SHREDSTORE_ENDPOINTS", server.URL)
	var output strings.Builder
	Run(ctx, strings.Fields(commandLine), strings.NewReader(""), &output, &output)
	return output.String()
}

func TestUnansweredCommandSaysWhatMayBeInForce(t *testing.T) {
	reads := map[string]string{
		"POST user-states": `{"users": [{"user": "halina", "existed": true}]}`,
		"POST schedules":   `{"users": [{"user": "halina", "held": true, "held_at": "2027-01-01T00:00:00Z"}]}`,
	}
	for commandLine, expected := range map[string]string{
		"erase halina --yes":                    "the erasure request",
		"erasure cancel halina --yes":           "the cancellation",
		"hold set halina":                       "the hold",
		"hold release halina --yes":             "the release of the holds",
		"user create halina":                    "the creation of the users",
		"access-key create --permissions erase": "the creation of an access key",
		"access-key revoke KEY":                 "the revocation of the access key",
		"token create --role gateway":           "the creation of a join token",
		"token revoke 0123456789abcdef":         "the revocation of the token",
		"node drain storage-1":                  "the change of the node's drain",
		"node remove storage-1":                 "the removal of the node",
		"node confirm key-1":                    "the confirmation of the node",
		"policy --repair-delay 1h":              "the change of the policy",
		"backup create":                         "the submission of the job",
		"backup cancel JOB":                     "the cancellation of the job",
	} {
		if output := runInterrupted(t, commandLine, reads); !strings.Contains(output, expected+" may be in force") {
			t.Errorf("%s printed %q, expected that %s may be in force", commandLine, output, expected)
		}
	}
	for _, commandLine := range []string{"policy", "erasure list halina", "erase halina --yes", "partition recover", "node safe-to-stop key-1"} {
		if output := runInterrupted(t, commandLine, nil); strings.Contains(output, "in force") {
			t.Errorf("%s printed %q after a read, expected no change", commandLine, output)
		}
	}
}

func TestCommandInterruptedInALaterStepNamesTheAcknowledgedChange(t *testing.T) {
	output := runInterrupted(t, "node drain storage-1", map[string]string{"POST nodes/drain": `{"name": "storage-1", "state": "draining"}`})
	if expected := "in force: the change of the node's drain"; !strings.Contains(output, expected) {
		t.Errorf("output = %q, expected %q", output, expected)
	}
}

func TestRevocationListsTheErasuresThatStillRun(t *testing.T) {
	responses := map[string]string{"DELETE access-keys/KEY": "{}"}
	if output := runInterrupted(t, "access-key revoke KEY", responses); !strings.Contains(output, "Revoked KEY\nAny erasures") {
		t.Errorf("output without a listing = %q, expected the revocation and a warning", output)
	}
	responses["GET schedules"] = `{"users": [
		{"subject": "aa", "state": "scheduled", "requests": [{"access_key": "OTHER"}]},
		{"subject": "bb", "state": "scheduled", "requests": [{"access_key": "OTHER"}, {"access_key": "KEY"}]}]}`
	output := runInterrupted(t, "access-key revoke KEY", responses)
	if !strings.Contains(output, "will still run: 1.") || !strings.Contains(output, "subject bb") || strings.Contains(output, "OTHER") {
		t.Errorf("output = %q, expected only the request of KEY", output)
	}
}
