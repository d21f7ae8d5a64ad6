package system

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

var credentialSteps = []step{
	{name: "create and revoke credentials", weight: 1, execute: changeCredentials,
		commands: []string{"access-key create", "access-key revoke", "access-key list", "token create", "token revoke", "token list"}},
	{name: "revoke a key during an archive outage, and recover", weight: 0.4, commands: []string{"access-key revoke"}, execute: revokeDuringOutage},
	{name: "create a user during an archive outage, and recover", weight: 0.4, commands: []string{"user create"}, execute: createUserDuringOutage},
	{name: "regain the admin permission", weight: 0.5, commands: []string{"access-key recover"}, execute: recoverAdminKey},
	{name: "rotate the authority", weight: 0.15, commands: []string{"authority rotate"}, execute: func(r *run) {
		r.runCLI(0, "authority rotate")
		r.eventCounts["authority_rotated"]++
	}},
}

func changeCredentials(r *run) {
	for _, isValid := range []bool{true, false} {
		key := r.createAccessKey("read")
		token := parseJSON[client.JoinToken](r, r.runCLI(0, "token create --role gateway --json"))
		r.accessKeys[key], r.tokens[token.ID] = isValid, isValid
		if !isValid {
			r.runCLI(0, "access-key revoke", key.id)
			r.runCLI(0, "token revoke", token.ID)
			r.eventCounts["access_key_revoked"]++
			r.eventCounts["token_revoked"]++
		}
	}
	compareCredentials(r)
}

func compareCredentials(r *run) {
	listedKeys, listedTokens := r.runCLI(0, "access-key list"), r.runCLI(0, "token list")
	for id, isValid := range r.tokens {
		if strings.Contains(listedTokens, id) != isValid {
			r.t.Fatalf("token %s has isValid = %v, but the list is:\n%s", id, isValid, listedTokens)
		}
	}
	for key, isValid := range r.accessKeys {
		if strings.Contains(listedKeys, key.id) != isValid {
			r.t.Fatalf("access key %s has isValid = %v, but the list is:\n%s", key.id, isValid, listedKeys)
		}
		gateway := r.newS3Client(0, key)
		harness.WaitUntil(r.t, fmt.Sprintf("access key %s has isValid = %v", key.id, isValid), func() error {
			_, err := gateway.ListBuckets(r.t.Context(), &s3.ListBucketsInput{})
			if code := harness.GetErrorCode(err); !isValid && code != "InvalidAccessKeyId" {
				return fmt.Errorf("error code = %q", code)
			} else if !isValid {
				return nil
			}
			return err
		})
	}
}

// revokeDuringOutage loses the key nodes' data directories as soon as a revocation is acknowledged.
func revokeDuringOutage(r *run) {
	key := r.createAccessKey("read")
	r.waitForArchive()
	r.server.setFaults(s3Faults{getStatus: func(*http.Request) int { return http.StatusBadGateway }})
	_, results := r.startCLI(r.adminKey, "access-key revoke", key.id)
	var result harness.Result
	select {
	case result = <-results:
	case <-time.After(proxyOutageDuration):
		r.server.setFaults(s3Faults{})
		result = <-results
	}
	r.requireExitCode("access-key revoke", result, 0)
	r.accessKeys[key] = false
	harness.KillNodes(r.listActiveNodes(wire.RoleKey))
	r.server.setFaults(s3Faults{})
	r.recoverKeyService()
	compareCredentials(r)
}

// createUserDuringOutage leaves the user's key only in the mirrors.
func createUserDuringOutage(r *run) {
	r.waitForArchive()
	r.server.setFaults(s3Faults{getStatus: func(*http.Request) int { return http.StatusBadGateway }})
	createUser(r)
	harness.KillNodes(r.listActiveNodes(wire.RoleKey))
	r.server.setFaults(s3Faults{})
	r.recoverKeyService()
}

func recoverAdminKey(r *run) {
	nodes := r.listActiveNodes(wire.RoleKey)
	skippedIndex := r.random.IntN(len(nodes))
	nodes = slices.Delete(nodes, skippedIndex, skippedIndex+1)
	variables := map[string]string{}
	for line := range strings.Lines(r.runCLI(0, "access-key recover --name "+nodes[0].Name, listSealArguments(nodes[0])...)) {
		name, value, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), "export "), "=")
		variables[name] = value
	}
	key := accessKey{variables["AWS_ACCESS_KEY_ID"], variables["AWS_SECRET_ACCESS_KEY"]}
	r.runCLIWithKey(key, 1, "token list")
	r.runCLI(0, "access-key recover --name "+nodes[1].Name+" --approve "+key.id, listSealArguments(nodes[1])...)
	harness.WaitUntil(r.t, "the recovered key is valid", func() error {
		_, results := r.startCLI(key, "token list")
		if result := <-results; result.ExitCode != 0 {
			return fmt.Errorf("token list = %+v", result)
		}
		return nil
	})
}
