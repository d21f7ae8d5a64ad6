package main

import (
	"testing"
	"time"
)

func TestHealthReports(t *testing.T) {
	const now = int64(time.Minute)
	for _, test := range []struct {
		name       string
		isValid    bool
		failedNode string // has been down for a minute, as the report says unless change alters that
		change     func(*healthReport)
	}{
		{"reported outage", true, "storage-1", func(*healthReport) {}},
		{"outage that has just begun", true, "key-1", func(h *healthReport) { h.Start, h.Status.Nodes[0].IsUp = 1, true }},
		{"stop of another role", true, "storage-1", func(h *healthReport) { h.StoppedNodes = []string{"key-1", "gateway-1", "storage-1"} }},
		{"node that is up", false, "key-1", func(h *healthReport) { h.Status.Nodes[0].IsUp = true }},
		{"share that counts", false, "key-1", func(h *healthReport) { h.Status.KeyService.Members = []memberStatus{{"key-1", true}} }},
		{"healthy partitions", false, "storage-1", func(h *healthReport) { h.Status.Partitions = healthCounts{} }},
		{"healthy volumes", false, "storage-1", func(h *healthReport) { h.Status.Volumes = healthCounts{} }},
		{"unknown node", false, "key-9", func(*healthReport) {}},
		{"lost volume", false, "key-1", func(h *healthReport) { h.Status.Volumes.Lost = 1 }},
		{"stop of a key majority", false, "key-1", func(h *healthReport) { h.StoppedNodes = []string{"key-2"} }},
		{"stop of a partition's majority", false, "storage-1", func(h *healthReport) { h.StoppedNodes = []string{"storage-2"} }},
		{"stop of the last gateway", false, "gateway-1", func(h *healthReport) { h.StoppedNodes = []string{"gateway-2", "gateway-3"} }},
	} {
		h := &healthReport{
			Start: now, End: now, VerdictStart: now, VerdictEnd: now, Verdict: &stopVerdict{IsSafe: true},
			Status:   clusterStatus{Partitions: healthCounts{UnderReplicated: 1}, Volumes: healthCounts{UnderReplicated: 1}},
			Copysets: [][]string{{"storage-1", "storage-2", "storage-3"}},
		}
		for _, role := range []string{"key", "storage", "gateway"} {
			for _, suffix := range []string{"-1", "-2", "-3"} {
				h.Status.Nodes = append(h.Status.Nodes, nodeStatus{role + suffix, role, role+suffix != test.failedNode, 1, 1})
			}
		}
		test.change(h)
		result := newReport()
		result.checkHealthReports(&record{HealthReports: []*healthReport{h}, Outages: []outage{{Node: test.failedNode, End: now}}})
		if isValid := result.getError() == nil; isValid != test.isValid {
			t.Errorf("%s: valid = %t, expected %t\n%s", test.name, isValid, test.isValid, result)
		}
	}
}
