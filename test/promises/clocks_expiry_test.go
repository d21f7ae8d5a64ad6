package main

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const userWithRules, userWithoutRules, storedObjectName = "halina", "marek", "note"

// skewedCluster has a clock for each node, and one object for each of two users. That of
// userWithRules expires after 7 days.
type skewedCluster struct {
	*harness.Cluster
	t      *testing.T
	clocks map[*harness.Node]harness.WallClock
	client *client
}

func startSkewedCluster(t *testing.T) *skewedCluster { return startSkewedClusterWithGateways(t, 1) }

func startSkewedClusterWithGateways(t *testing.T, gatewayCount int) *skewedCluster {
	executable := filepath.Join(t.TempDir(), "shredstore")
	harness.BuildWithWallClock(t, "../..", executable)
	c := &skewedCluster{t: t, clocks: map[*harness.Node]harness.WallClock{}}
	c.Cluster = harness.New(t, harness.Options{GatewayCount: gatewayCount, PartitionCount: 4})
	for _, node := range c.ListNodes(wire.AllRoles) {
		c.clocks[node] = harness.NewWallClock(t)
		node.Command = append([]string{"env", c.clocks[node].GetEnvironmentEntry(), executable}, node.Command[1:]...)
	}
	c.StartNodes(c.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, c.WriteClientFiles(t.Context()))
	c.client = &client{credentials: credentials{c.AccessKey.ID, c.AccessKey.Secret}, endpoint: c.ListEndpoints()[0], history: newRecord()}
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	for _, step := range []*exchange{
		{Operation: operationCreate, User: userWithRules},
		{Operation: operationSetLifecycle, User: userWithRules},
		{Operation: operationPut, User: userWithRules, Object: storedObjectName},
		{Operation: operationCreate, User: userWithoutRules},
		{Operation: operationPut, User: userWithoutRules, Object: storedObjectName},
	} {
		if e := c.client.retryRequest(ctx, step.Operation, step.User, step.Object); !e.isSuccess() {
			t.Fatalf("%s %s", e, e.Error)
		}
	}
	return c
}

func (c *skewedCluster) setClockOffset(offset time.Duration, nodes []*harness.Node) {
	for _, node := range nodes {
		c.clocks[node].SetOffset(offset)
	}
}

// requireStatus signs with the gateway's time. A client's request gets as far if the
// gateway's clock steps just after the signature check.
func (c *skewedCluster) requireStatus(kind operation, userID, objectName string, expectedStatus int) {
	c.t.Helper()
	request, err := c.client.buildRequest(c.t.Context(), &exchange{Operation: kind, User: userID, Object: objectName}, nil)
	harness.RequireNoError(c.t, err)
	request.Header.Del("Authorization")
	c.client.signRequestAt(request, nil, c.clocks[c.GetNode("gateway-1")].GetTime())
	response, err := httpClient.Do(request)
	harness.RequireNoError(c.t, err)
	harness.RequireNoError(c.t, response.Body.Close())
	if response.StatusCode != expectedStatus {
		c.t.Errorf("%s of %s/%s: status = %d, expected %d", kind, userID, objectName, response.StatusCode, expectedStatus)
	}
}

func (c *skewedCluster) requireReadStatus(userID string, expectedStatus int) {
	c.t.Helper()
	c.requireStatus(operationGet, userID, storedObjectName, expectedStatus)
	c.requireStatus(operationList, userID, storedObjectName, expectedStatus)
}

func TestGatewayWithClockBehindRefusesWritesToBucketsWithRules(t *testing.T) {
	t.Parallel()
	const objectName = "new-note"
	c := startSkewedCluster(t)
	c.setClockOffset(-16*time.Minute, c.ListNodes(wire.RoleGateway))
	c.requireStatus(operationPut, userWithRules, objectName, http.StatusServiceUnavailable)
	c.requireStatus(operationGet, userWithRules, objectName, http.StatusNotFound)
	c.requireReadStatus(userWithRules, http.StatusOK)
	c.requireStatus(operationPut, userWithoutRules, objectName, http.StatusOK)
	c.setClockOffset(-14*time.Minute, c.ListNodes(wire.RoleGateway))
	c.requireStatus(operationPut, userWithRules, objectName, http.StatusOK)
	c.requireStatus(operationGet, userWithRules, objectName, http.StatusOK)
}

func TestGatewayWithClockAheadHidesNoLiveObject(t *testing.T) {
	t.Parallel()
	c := startSkewedCluster(t)
	c.setClockOffset(20*24*time.Hour, c.ListNodes(wire.RoleGateway))
	c.requireReadStatus(userWithRules, http.StatusServiceUnavailable)
	c.setClockOffset(10*time.Minute, c.ListNodes(wire.RoleGateway))
	c.requireReadStatus(userWithRules, http.StatusOK)
}

func TestMinorityOfKeyNodeClocksAheadDeletesNoObject(t *testing.T) {
	t.Parallel()
	const offset = 20 * 24 * time.Hour
	c := startSkewedCluster(t)
	c.setClockOffset(offset, c.ListNodes(wire.RoleStorage))
	// One of these minorities has the controller's leader.
	keyNodes := c.ListNodes(wire.RoleKey)
	for _, minority := range [][]*harness.Node{keyNodes[:2], keyNodes[2:4], keyNodes[4:]} {
		// Short steps often escape the leader's check of its clock, so it keeps leading.
		for range 10 {
			c.setClockOffset(offset, minority)
			time.Sleep(300 * time.Millisecond)
			c.setClockOffset(0, minority)
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(3 * time.Second) // The key leader counts a reported clock for 2 s.
	}
	c.setClockOffset(0, c.ListNodes(wire.RoleStorage))
	c.requireReadStatus(userWithRules, http.StatusOK)
}

func TestKeyNodeClocksBehindAffectOnlyBucketsWithRules(t *testing.T) {
	t.Parallel()
	c := startSkewedCluster(t)
	c.setClockOffset(-time.Hour, c.ListNodes(wire.RoleKey))
	time.Sleep(3 * time.Second) // The gateway learns the time from three polls in sequence.
	c.requireReadStatus(userWithoutRules, http.StatusOK)
	testutil.WaitUntil(t, harness.Timeout, "status names the difference of the clocks", func() bool {
		return strings.Contains(c.TryCLI("status").Stdout, "gateway-1 is 1h0m0s ahead of the key nodes")
	})
}

func TestGatewayIsUnreadyOnlyIfItsOwnClockIsWrong(t *testing.T) {
	t.Parallel()
	c := startSkewedClusterWithGateways(t, 2)
	waitForReadiness := func(description string, expectedStatuses ...int) {
		testutil.WaitUntil(t, harness.Timeout, description, func() bool {
			return slices.EqualFunc(c.ListEndpoints(), expectedStatuses, func(endpoint string, expected int) bool {
				response, err := httpClient.Get(endpoint + "/readyz")
				return err == nil && response.Body.Close() == nil && response.StatusCode == expected
			})
		})
	}
	c.setClockOffset(-20*time.Minute, c.ListNodes(wire.RoleGateway)[1:])
	waitForReadiness("only the gateway with the wrong clock is unready", http.StatusOK, http.StatusServiceUnavailable)
	c.setClockOffset(time.Hour, c.ListNodes(wire.RoleKey))
	waitForReadiness("both gateways are ready, because neither has the cluster time", http.StatusOK, http.StatusOK)
}
