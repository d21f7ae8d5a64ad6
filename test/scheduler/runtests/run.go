package main

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/harbornote/shredstore/test/scheduler"
)

const (
	// packageTimeout includes the time for which a package's tests wait for cores, so it grows below fullCoreCount.
	packageTimeout       = 80 * time.Minute
	fullCoreCount        = 8
	minParallelTestCount = 2
	// outputDelay bounds the wait for a process that has outlived its test binary and holds its output open.
	outputDelay = 10 * time.Second
)

func (r *runner) buildCommand(tested testPackage) *exec.Cmd {
	timeout := packageTimeout * time.Duration(max(fullCoreCount/runtime.NumCPU(), 1))
	command := exec.Command(tested.executable, "-test.paniconexit0", "-test.timeout="+timeout.String())
	command.Dir, command.WaitDelay = tested.directory, outputDelay
	command.Env = command.Environ()
	if tested.reservesByTest {
		command.Env = append(command.Env, scheduler.SocketVariable+"="+r.socketPath)
	} else {
		parallelTestCount := min(int(math.Ceil(scheduler.GetCost(tested.getName()).Cores)), runtime.NumCPU())
		command.Args = append(command.Args, fmt.Sprint("-test.parallel=", max(parallelTestCount, minParallelTestCount)))
	}
	return command
}

// runPackage prints one line as go test does, and before it the output of a package that fails.
func (r *runner) runPackage(tested testPackage) {
	startTime := time.Now()
	command := r.buildCommand(tested)
	output, err := command.CombinedOutput()
	seconds := time.Since(startTime).Seconds()
	r.usage.addPackage(tested, command.ProcessState, seconds)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.passedCount++
		fmt.Printf("ok  \t%s%s\t%.3fs\n", modulePrefix, tested.getName(), seconds)
		return
	}
	r.failedNames = append(r.failedNames, tested.getName())
	_, _ = os.Stdout.Write(output)
	fmt.Printf("%v\nFAIL\t%s%s\t%.3fs\n", err, modulePrefix, tested.getName(), seconds)
}
