package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/harbornote/shredstore/test/scheduler"
)

// blockBytes is the unit of Rusage.Oublock.
const blockBytes = 512

// usageReport collects measurements in the format of costs.txt, with the totals in a comment.
type usageReport struct {
	mutex sync.Mutex
	rows  []string
	// testSeconds holds the duration of each reservation by package.
	testSeconds map[string][]float64
}

func (u *usageReport) addTest(request scheduler.Request, seconds float64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.testSeconds == nil {
		u.testSeconds = map[string][]float64{}
	}
	directory, _, _ := strings.Cut(request.Name, ":")
	u.testSeconds[directory] = append(u.testSeconds[directory], seconds)
	u.rows = append(u.rows, fmt.Sprintf("%s %g %.0f\n", request.Name, request.Cores, seconds))
}

// addPackage records the means of a package's reservations. Its usage includes the child processes that it has waited for.
func (u *usageReport) addPackage(tested testPackage, state *os.ProcessState, seconds float64) {
	if state == nil {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	reservedSeconds, reservationCount := seconds, 1
	if durations := u.testSeconds[tested.getName()]; len(durations) > 0 {
		reservedSeconds, reservationCount = 0, len(durations)
		for _, duration := range durations {
			reservedSeconds += duration
		}
	}
	cpuSeconds := (state.UserTime() + state.SystemTime()).Seconds()
	writtenMegabytes := state.SysUsage().(*syscall.Rusage).Oublock * blockBytes / 1e6
	u.rows = append(u.rows, fmt.Sprintf("%s %.1f %.0f # %d reservations, %.0f CPU seconds, %d MB written, ended after %.0f s\n",
		tested.getName(), cpuSeconds/reservedSeconds, reservedSeconds/float64(reservationCount), reservationCount, cpuSeconds, writtenMegabytes, seconds))
}

func (u *usageReport) format() string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return strings.Join(slices.Sorted(slices.Values(u.rows)), "")
}
