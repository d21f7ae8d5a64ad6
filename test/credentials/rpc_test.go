package credentials

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/test/harness"
)

type outcome string

const (
	outcomeAdmitted     outcome = "admitted"
	outcomeRefused      outcome = "refused"
	outcomeNotServed    outcome = "not served"
	outcomeDisconnected outcome = "disconnected"

	// oneWayTimeout is how long a call that expects no reply waits for a refusal.
	oneWayTimeout = 100 * time.Millisecond
)

// callMethod sends an empty payload, which every handler with an effect rejects as malformed.
func callMethod(t *testing.T, endpoint *transport.Endpoint, server wire.NodeID, method wire.Method, expectsReply bool) (outcome, error) {
	timeout := harness.Timeout
	if !expectsReply {
		timeout = oneWayTimeout
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := endpoint.Call(ctx, server, transport.LaneControl, method, nil)
	switch message := fmt.Sprint(err); {
	case strings.Contains(message, "may not call method"), strings.Contains(message, "needs a current certificate"):
		return outcomeRefused, err
	case strings.Contains(message, "is not serving method"):
		return outcomeNotServed, err
	case errors.Is(err, wire.ErrDenied) && strings.Contains(message, "was removed") && endpoint.GetCredentials().GetCertificateStatus().Role == wire.RoleStorage:
		// A key node tells a removed storage node why. The same answer for method 0, which has no handler, shows that none ran.
		if _, probeErr := endpoint.Call(t.Context(), server, transport.LaneControl, 0, nil); fmt.Sprint(probeErr) == message {
			return outcomeDisconnected, err
		}
	case errors.Is(err, wire.ErrUnavailable) && ctx.Err() == nil:
		// A handler can return this class too, but then the node also answers method 0.
		if _, err := endpoint.Call(t.Context(), server, transport.LaneControl, 0, nil); !strings.Contains(fmt.Sprint(err), "is not serving method") {
			return outcomeDisconnected, err
		}
	}
	return outcomeAdmitted, err
}

// checkMethods calls every method on every node. role is what the caller's credential
// should grant, or zero if nodes should close its connections.
func checkMethods(t *testing.T, endpoint *transport.Endpoint, role wire.Role) {
	for _, group := range methodGroups {
		expected := outcomeRefused
		if role == 0 {
			expected = outcomeDisconnected
		} else if role&group.callers != 0 {
			expected = outcomeAdmitted
		}
		for _, server := range endpoint.ListPeers(group.server) {
			for _, method := range group.methods {
				expectsReply := expected != outcomeAdmitted || !slices.Contains(oneWayMethods, method)
				if actual, err := callMethod(t, endpoint, server.ID, method, expectsReply); actual != expected {
					t.Errorf("method %#x (%s) on %s: %s, expected %s; error: %v", method, group.name, server.Address, actual, expected, err)
				}
			}
		}
	}
}

// checkTableIsComplete calls every method number that has no row for the server's role.
func checkTableIsComplete(t *testing.T, endpoint *transport.Endpoint, server transport.PeerInfo) {
	const workerCount = 256
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			for number := first; number <= math.MaxUint16; number += workerCount {
				method := wire.Method(number)
				if slices.ContainsFunc(methodGroups, func(group methodGroup) bool {
					return group.server == server.Role && slices.Contains(group.methods, method)
				}) {
					continue
				}
				if actual, err := callMethod(t, endpoint, server.ID, method, true); actual != outcomeNotServed {
					t.Errorf("method %#x on a %s node: %s (%v); add it to methodGroups and the package comment of transport", method, server.Role, actual, err)
					return
				}
			}
		})
	}
	workers.Wait()
}

// waitUntilOutcome waits until every node that serves method answers it with expected.
func waitUntilOutcome(t *testing.T, endpoint *transport.Endpoint, servers wire.Role, method wire.Method, expected outcome) {
	t.Helper()
	for _, server := range endpoint.ListPeers(servers) {
		harness.WaitUntil(t, fmt.Sprintf("method %#x on %s is %s", method, server.Address, expected), func() error {
			if actual, err := callMethod(t, endpoint, server.ID, method, true); actual != expected {
				return fmt.Errorf("it is %s: %w", actual, err)
			}
			return nil
		})
	}
}

// waitUntilServed waits for the handlers that nodes register after they are ready.
func waitUntilServed(t *testing.T, candidate *transport.Endpoint) {
	for _, group := range methodGroups {
		if group.callers&wire.RoleCandidate == 0 {
			for _, method := range group.methods {
				waitUntilOutcome(t, candidate, group.server, method, outcomeRefused)
			}
		}
	}
}

func TestEveryCertificateAgainstEveryMethod(t *testing.T) {
	cluster, _ := startFromInit(t)
	outgoing := cluster.GetNode("key-1")
	removedMember := enrollMember(t, cluster, outgoing)
	incoming := addNode(cluster, wire.RoleKey, createToken(t, cluster, "key"))
	incoming.Command = append(incoming.Command, "--replaces", outgoing.Name)
	outgoing.Kill()
	cluster.StartNodes(incoming)
	cluster.RunCLI("node", "remove", outgoing.Name)
	removedMember.endpoint = newEndpoint(t, cluster, removedMember.endpoint.GetCredentials())

	keyToken, storageToken := readNewToken(t, cluster, wire.RoleKey, "--uses", "2"), readToken(t, cluster, wire.RoleStorage)
	gatewayToken, bootstrapToken := readToken(t, cluster, wire.RoleGateway), readToken(t, cluster, wire.RoleKey)
	candidate := enrollCaller(t, cluster, keyToken, "candidate").endpoint
	waitUntilServed(t, candidate)
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage, wire.RoleGateway} {
		checkTableIsComplete(t, candidate, candidate.ListPeers(role)[0])
	}
	removedStorage, removedGateway := enrollCaller(t, cluster, storageToken, "removed-storage"), enrollCaller(t, cluster, gatewayToken, "removed-gateway")
	cluster.RunCLI("node", "remove", removedStorage.self.Name)
	cluster.RunCLI("node", "remove", removedGateway.self.Name)
	for _, removed := range []*caller{removedMember, removedStorage, removedGateway} {
		waitUntilOutcome(t, removed.endpoint, wire.AllRoles, methodOfferSnapshot, outcomeDisconnected)
	}

	member := cluster.GetNode("key-2")
	for _, credential := range []struct {
		name     string
		endpoint *transport.Endpoint
		role     wire.Role
	}{
		{"none", newCaller(t, cluster, gatewayToken, "nobody", wire.RoleGateway).endpoint, wire.RoleUnenrolled},
		{"generation 0 for a gateway", newEndpoint(t, cluster, newBootstrapCredentials(t, bootstrapToken, "gateway-1", wire.RoleGateway)), wire.RoleUnenrolled},
		{"generation 0 for a member", newEndpoint(t, cluster, newBootstrapCredentials(t, bootstrapToken, member.Name, wire.RoleKey)), wire.RoleUnenrolled},
		{"key token", candidate, wire.RoleCandidate},
		{"key token under a member's name", enrollCaller(t, cluster, keyToken, member.Name).endpoint, wire.RoleCandidate},
		{"storage node", enrollCaller(t, cluster, storageToken, "storage").endpoint, wire.RoleStorage},
		{"gateway", enrollCaller(t, cluster, gatewayToken, "gateway").endpoint, wire.RoleGateway},
		{"removed key node", removedMember.endpoint, 0},
		{"removed storage node", removedStorage.endpoint, 0},
		{"removed gateway", removedGateway.endpoint, 0},
		{"key node", enrollMember(t, cluster, member).endpoint, wire.RoleKey},
	} {
		t.Run(credential.name, func(t *testing.T) { checkMethods(t, credential.endpoint, credential.role) })
	}
	requireNote(t, cluster, 0)
}
