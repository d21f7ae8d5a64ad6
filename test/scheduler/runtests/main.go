// Command runtests runs the tests of the module's packages through one scheduler.Queue.
//
// A package whose tests call scheduler.Reserve, as those that start clusters do, starts at once and
// reserves cores test by test. Any other package reserves them as a whole.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbornote/shredstore/test/scheduler"
)

func main() {
	racePatterns := flag.String("race", "", "space-separated package `patterns` to run again under the race detector")
	usagePath := flag.String("usage", "", "`file` that gets the measured cores and seconds of each package and test")
	flag.Parse()
	if err := runTests(flag.Args(), strings.Fields(*racePatterns), *usagePath); err != nil {
		fmt.Fprintln(os.Stderr, "runtests:", err)
		os.Exit(1)
	}
}

type runner struct {
	directory  string
	socketPath string
	queue      *scheduler.Queue
	startTime  time.Time
	// linkSlots and processSlots bound the linkers, and the binaries that reserve cores test by test.
	linkSlots, processSlots chan struct{}

	mutex       sync.Mutex
	passedCount int
	failedNames []string
	usage       usageReport
}

func runTests(patterns, racePatterns []string, usagePath string) error {
	directory, err := os.MkdirTemp("", "shredstore-tests-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	coreCount := runtime.NumCPU()
	r := &runner{
		directory: directory, socketPath: filepath.Join(directory, "scheduler"), startTime: time.Now(),
		queue:     scheduler.NewQueue(float64(coreCount)),
		linkSlots: make(chan struct{}, max(coreCount/2, 1)), processSlots: make(chan struct{}, max(coreCount-1, 1)),
	}
	listener, err := net.Listen("unix", r.socketPath)
	if err != nil {
		return err
	}
	defer listener.Close()
	go r.queue.Serve(listener, r.usage.addTest)

	packages, err := r.buildPackages(patterns, racePatterns)
	if err != nil {
		return err
	}
	fmt.Printf("built %d test binaries in %.0f s\n", len(packages), time.Since(r.startTime).Seconds())
	slices.SortStableFunc(packages, func(left, right testPackage) int {
		return cmp.Compare(scheduler.GetCost(right.getName()).Seconds, scheduler.GetCost(left.getName()).Seconds)
	})
	var runs sync.WaitGroup
	for _, tested := range packages {
		wait := r.submitPackage(tested)
		runs.Go(func() {
			defer wait()()
			r.runPackage(tested)
		})
	}
	runs.Wait()
	fmt.Printf("packages: %d passed, %d failed\n", r.passedCount, len(r.failedNames))
	if len(r.failedNames) > 0 {
		err = fmt.Errorf("failed: %s", strings.Join(r.failedNames, " "))
	}
	if usagePath != "" {
		err = errors.Join(err, os.WriteFile(usagePath, []byte(r.usage.format()), 0o600))
	}
	return err
}

// submitPackage returns a function that waits until tested may start.
func (r *runner) submitPackage(tested testPackage) (wait func() (release func())) {
	if tested.reservesByTest {
		return func() func() {
			r.processSlots <- struct{}{}
			return func() { <-r.processSlots }
		}
	}
	// The shared negative ID makes whole packages compete with parallel tests by their length alone.
	granted, release := r.queue.Submit(scheduler.Request{Name: tested.getName(), ProcessID: -1, Cost: scheduler.GetCost(tested.getName())})
	return func() func() {
		<-granted
		return release
	}
}
