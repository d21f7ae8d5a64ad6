package scheduler

import (
	_ "embed"
	"fmt"
	"strings"
	"sync"
)

// Cost is what a test is expected to need. A wrong value changes only the order and the concurrency of tests.
type Cost struct{ Cores, Seconds float64 }

var defaultCost = Cost{Cores: 0.75, Seconds: 20}

//go:embed costs.txt
var costsText string

type costTable map[string]Cost

var loadCosts = sync.OnceValue(func() costTable {
	table, err := parseCosts(costsText)
	if err != nil {
		panic(err)
	}
	return table
})

func parseCosts(text string) (costTable, error) {
	table := costTable{}
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "#") || strings.TrimSpace(line) == "" {
			continue
		}
		var name string
		var cost Cost
		if _, err := fmt.Sscan(line, &name, &cost.Cores, &cost.Seconds); err != nil {
			return nil, fmt.Errorf("row %q of costs.txt, expected a name, cores and seconds: %w", line, err)
		}
		table[name] = cost
	}
	return table, nil
}

// FormatPackageName returns the name that costs.txt has for the test binary of directory.
func FormatPackageName(directory string, usesRaceDetector bool) string {
	if usesRaceDetector {
		return directory + "+race"
	}
	return directory
}

// GetCost returns the row of costs.txt for name, or else for its parent test or its package.
func GetCost(name string) Cost { return loadCosts().getCost(name) }

func (t costTable) getCost(name string) Cost {
	for {
		if cost, exists := t[name]; exists {
			return cost
		}
		if !strings.Contains(name, ":") {
			return defaultCost
		}
		name = name[:strings.LastIndexAny(name, ":/")]
	}
}
