package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// detectionTime is how long `status` may take to notice an outage. The documents
	// allow 5 s for a hung disk and 4 s since a node's last contact.
	detectionTime = 9 * time.Second

	evidenceStatusReplies   = "status replies"
	evidenceReportedOutages = "status replies that showed a node in an outage as down"
	evidenceRefusedStops    = "safe-to-stop refusals that an outage made necessary"
)

func (h *healthReport) String() string {
	return fmt.Sprintf("health report of %s from %d to %d", h.Endpoint, h.Start, h.End)
}

// findOutages returns the outages that lasted from start to end, by node.
func (r *record) findOutages(start, end int64) map[string]*outage {
	outages := map[string]*outage{}
	for _, o := range r.Outages {
		if o.Start <= start && end <= o.End {
			outages[o.Node] = &o
		}
	}
	return outages
}

func (r *report) checkHealthReports(history *record) {
	isReported := map[string]bool{}
	for _, h := range history.HealthReports {
		for _, node := range h.Status.Nodes {
			isReported[node.Name] = true
		}
		r.checkStatus(h, history.findOutages(h.Start-int64(detectionTime), h.End))
		if h.Verdict != nil {
			r.checkVerdict(h, slices.Sorted(maps.Keys(history.findOutages(h.VerdictStart, h.VerdictEnd))))
		}
	}
	for _, o := range history.Outages {
		if !isReported[o.Node] {
			r.addViolation(promiseHealth, "no status names the node %q, which had an outage", o.Node)
		}
	}
	r.requireEvidence(promiseHealth, evidenceStatusReplies)
}

func (r *report) checkStatus(h *healthReport, outages map[string]*outage) {
	r.addEvidence(promiseHealth, evidenceStatusReplies)
	if h.Status.Volumes.Lost > 0 {
		r.addViolation(promiseHealth, "%s: %d volumes are lost", h, h.Status.Volumes.Lost)
	}
	for _, node := range h.Status.Nodes {
		switch {
		case outages[node.Name] == nil:
		case node.IsUp:
			r.addViolation(promiseHealth, "%s: %s is up during its outage", h, node.Name)
		case node.ReplicaCount > 0 && h.Status.Partitions == healthCounts{}, node.VolumeCount > 0 && h.Status.Volumes == healthCounts{}:
			r.addViolation(promiseHealth, "%s: partitions are %+v and volumes %+v during the outage of %+v", h, h.Status.Partitions, h.Status.Volumes, node)
		case !outages[node.Name].IsDiskOnly && slices.Contains(h.Status.KeyService.Members, memberStatus{Name: node.Name, HasShare: true}):
			r.addViolation(promiseHealth, "%s: the share of %s counts during its outage", h, node.Name)
		default:
			r.addEvidence(promiseHealth, evidenceReportedOutages)
		}
	}
}

// checkVerdict allows no detectionTime, because `safe-to-stop` counts only nodes that it hears from after it starts.
func (r *report) checkVerdict(h *healthReport, failedNodes []string) {
	switch endangered := h.findEndangeredGroup(failedNodes); {
	case h.Verdict.IsSafe && endangered != nil:
		r.addViolation(promiseHealth, "%s: %v are safe to stop, but too few of %v remain during the outage of %v",
			h, h.StoppedNodes, endangered, failedNodes)
	case h.Verdict.IsSafe:
		r.addEvidence(promiseHealth, "safe-to-stop approvals that left every majority")
	case endangered != nil && h.findEndangeredGroup(nil) == nil:
		r.addEvidence(promiseHealth, evidenceRefusedStops)
	default:
		r.addEvidence(promiseHealth, "other safe-to-stop refusals")
	}
}

// findEndangeredGroup returns the key nodes, the gateways or a copyset, if it includes one of
// StoppedNodes and cannot work without them and failedNodes.
func (h *healthReport) findEndangeredGroup(failedNodes []string) []string {
	isEndangered := func(group []string, requiredCount int) bool {
		staying := slices.DeleteFunc(slices.Clone(group), func(name string) bool { return slices.Contains(h.StoppedNodes, name) })
		isAffected := len(staying) < len(group)
		return isAffected && len(slices.DeleteFunc(staying, func(name string) bool { return slices.Contains(failedNodes, name) })) < requiredCount
	}
	namesByRole := map[string][]string{}
	for _, node := range h.Status.Nodes {
		namesByRole[node.Role] = append(namesByRole[node.Role], node.Name)
	}
	if isEndangered(namesByRole["gateway"], 1) {
		return namesByRole["gateway"]
	}
	for _, group := range append([][]string{namesByRole["key"]}, h.Copysets...) {
		if isEndangered(group, len(group)/2+1) {
			return group
		}
	}
	return nil
}
