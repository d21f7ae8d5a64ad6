package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	healthInterval      = 400 * time.Millisecond
	livenessInterval    = 100 * time.Millisecond
	livenessTimeout     = 5 * time.Second
	maxStoppedNodeCount = 3
)

// outage is an interval throughout which a node was certainly stopped, paused, cut off or without its disk.
type outage struct {
	Node  string `json:"node"`
	Start int64  `json:"start"`
	End   int64  `json:"end"`
	// IsDiskOnly means that the node still runs, and can read its seal store.
	IsDiskOnly bool `json:"disk_only,omitempty"`
}

// stopLeaseClusterVersion is the first in which `safe-to-stop` leases its approvals.
const stopLeaseClusterVersion = 5

// healthReport holds one gateway's replies to `status`, between Start and End, and to `safe-to-stop`.
type healthReport struct {
	Endpoint string        `json:"endpoint"`
	Start    int64         `json:"start"`
	End      int64         `json:"end"`
	Status   clusterStatus `json:"status"`
	// Verdict, which is nil without a reply, is about StoppedNodes.
	StoppedNodes []string     `json:"stopped_nodes"`
	Verdict      *stopVerdict `json:"verdict"`
	VerdictStart int64        `json:"verdict_start"`
	VerdictEnd   int64        `json:"verdict_end"`
	// Copysets are the nodes of the partitions that had the same ones before and after a safe verdict.
	Copysets [][]string `json:"copysets,omitempty"`
}

type stopVerdict struct {
	IsSafe bool `json:"safe"`
}

type clusterStatus struct {
	ClusterVersion int          `json:"cluster_version"`
	Nodes          []nodeStatus `json:"nodes"`
	Partitions     healthCounts `json:"partitions"`
	Volumes        healthCounts `json:"volumes"`
	KeyService     struct {
		ClusterVersion int            `json:"cluster_version"`
		Members        []memberStatus `json:"members"`
	} `json:"key_service"`
}

type nodeStatus struct {
	Name         string `json:"name"`
	Role         string `json:"role"`
	IsUp         bool   `json:"up"`
	ReplicaCount int    `json:"replica_count,omitempty"`
	VolumeCount  int    `json:"volume_count,omitempty"`
}

type memberStatus struct {
	Name     string `json:"name"`
	HasShare bool   `json:"has_share"`
}

type healthCounts struct {
	UnderReplicated int `json:"under_replicated,omitempty"`
	Unavailable     int `json:"unavailable,omitempty"`
	Moving          int `json:"moving,omitempty"`
	Lost            int `json:"lost,omitempty"`
}

type partitionList struct {
	Partitions []struct {
		ID    int
		State string
		Nodes []string
	}
}

// callAdminRoute decodes a 200 reply into result, and reports whether there was one. A body selects POST.
func (c *client) callAdminRoute(ctx context.Context, route string, body []byte, result any) bool {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, c.endpoint+"/_shredstore/v1/"+route, bytes.NewReader(body))
	if err != nil {
		return false
	}
	c.signRequest(request, body)
	response, err := httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(result) == nil
}

// requestHealthReport asks for the status, and whether a random set of nodes is safe to stop.
func (w *workload) requestHealthReport(ctx context.Context, c *client) {
	h := &healthReport{Endpoint: c.endpoint, Start: readClock()}
	if !c.callAdminRoute(ctx, "status", nil, &h.Status) || len(h.Status.Nodes) == 0 {
		return
	}
	h.End = readClock()
	if min(h.Status.ClusterVersion, h.Status.KeyService.ClusterVersion) >= suspensionClusterVersion {
		w.canSuspend.Store(true)
	}
	for range 1 + rand.N(maxStoppedNodeCount) {
		h.StoppedNodes = append(h.StoppedNodes, h.Status.Nodes[rand.N(len(h.Status.Nodes))].Name)
	}
	var before, after partitionList
	query := map[string]any{"nodes": h.StoppedNodes}
	if h.Status.ClusterVersion >= stopLeaseClusterVersion {
		query["check_only"] = true // The checker stops no node.
	}
	body, _ := json.Marshal(query) // It holds only strings and a boolean.
	c.callAdminRoute(ctx, "partitions", nil, &before)
	h.VerdictStart = readClock()
	isSafe := c.callAdminRoute(ctx, "nodes/safe-to-stop", body, &h.Verdict) && h.Verdict.IsSafe
	h.VerdictEnd = readClock()
	if isSafe {
		c.callAdminRoute(ctx, "partitions", nil, &after)
	}
	h.Copysets = listStableCopysets(before, after)
	w.history.mutex.Lock()
	defer w.history.mutex.Unlock()
	w.history.HealthReports = append(w.history.HealthReports, h)
}

func listStableCopysets(before, after partitionList) (copysets [][]string) {
	earlierNodes := map[int][]string{}
	for _, partition := range before.Partitions {
		earlierNodes[partition.ID] = partition.Nodes
	}
	for _, partition := range after.Partitions {
		if partition.State != "moving" && slices.Equal(partition.Nodes, earlierNodes[partition.ID]) {
			copysets = append(copysets, partition.Nodes)
		}
	}
	slices.SortFunc(copysets, slices.Compare)
	return slices.CompactFunc(copysets, slices.Equal)
}

func (r *record) addOutage(added outage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if added.Start < added.End {
		r.Outages = append(r.Outages, added)
	}
}

// observeOutages polls /healthz until stop is closed. An outage lasts from the end of the
// first of consecutive failed polls to the start of the last.
func (r *record) observeOutages(name, metricsURL string, stop <-chan struct{}) {
	prober := &http.Client{Timeout: livenessTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	current := outage{Node: name, Start: never}
	defer func() { r.addOutage(current) }()
	for {
		select {
		case <-stop:
			return
		case <-time.After(livenessInterval):
		}
		pollStart := readClock()
		response, err := prober.Get(metricsURL + "/healthz")
		if err != nil {
			current.Start, current.End = min(current.Start, readClock()), pollStart
			continue
		}
		response.Body.Close()
		r.addOutage(current)
		current.Start = never
	}
}
