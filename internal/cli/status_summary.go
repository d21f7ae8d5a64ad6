package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/client"
)

func printVerdict(output io.Writer, status client.ClusterStatus) {
	fmt.Fprintf(output, "Verdict:\t%s\n", formatVerdict(status.Verdict))
	for _, problem := range status.Problems {
		fmt.Fprintf(output, "  %s:\t%s\n", problem.Severity, problem.Description)
	}
}

func formatVerdict(verdict client.Verdict) string {
	return cmp.Or(string(verdict), "unknown until the controller leader is upgraded")
}

// printZones prints one line for each zone, without the removed nodes.
func printZones(output io.Writer, nodes []client.NodeStatus) {
	zones := map[string][]client.NodeStatus{}
	for _, node := range nodes {
		if node.State != client.NodeRemoved {
			zones[node.Zone] = append(zones[node.Zone], node)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		label := "Zone " + zone
		if zone == "" {
			label = "Without a zone"
		}
		fmt.Fprintf(output, "%s:\t%s\n", label, summarizeZone(zones[zone]))
	}
}

func summarizeZone(nodes []client.NodeStatus) string {
	nodeCounts, upCounts := map[string]int{}, map[string]int{}
	var maintenanceCount int
	var maintenanceEnd time.Time
	for _, node := range nodes {
		nodeCounts[node.Role]++
		if node.IsUp {
			upCounts[node.Role]++
		}
		if !node.MaintenanceUntil.IsZero() {
			maintenanceCount++
			maintenanceEnd = slices.MaxFunc([]time.Time{maintenanceEnd, node.MaintenanceUntil}, time.Time.Compare)
		}
	}
	var parts []string
	for _, role := range slices.Sorted(maps.Keys(nodeCounts)) {
		parts = append(parts, fmt.Sprintf("%s %d/%d", role, upCounts[role], nodeCounts[role]))
	}
	summary := strings.Join(parts, ", ") + " up"
	if maintenanceCount > 0 {
		summary += fmt.Sprintf("; %d in maintenance until %s", maintenanceCount, maintenanceEnd.Format(time.RFC3339))
	}
	return summary
}
