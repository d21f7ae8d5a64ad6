package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/test/scheduler"
)

const (
	modulePrefix  = "github.com/harbornote/shredstore/"
	schedulerPath = modulePrefix + "test/scheduler"
	// buildTags and -checklinkname=0 are virtualtime.ListBuildFlags, without which a test compiles its package again.
	buildTags = "-tags=durablemutex"
)

// raceFlags leave the standard library's public-key arithmetic uninstrumented. It shares no memory between goroutines,
// and its instrumentation took a quarter of a simulation's time.
var raceFlags = []string{
	"-race",
	"-gcflags=crypto/internal/fips140/edwards25519/...=-race=false",
	"-gcflags=crypto/internal/fips140/mlkem=-race=false",
	"-gcflags=crypto/internal/fips140/nistec/...=-race=false",
}

// testPackage is a built test binary.
type testPackage struct {
	// directory is relative to the module's root.
	directory, executable            string
	usesRaceDetector, reservesByTest bool
}

func (p testPackage) getName() string {
	return scheduler.FormatPackageName(p.directory, p.usesRaceDetector)
}

func (r *runner) buildPackages(patterns, racePatterns []string) ([]testPackage, error) {
	var plain, instrumented []testPackage
	var plainError, instrumentedError error
	var builds sync.WaitGroup
	builds.Go(func() { plain, plainError = r.buildVariant(patterns, false) })
	if len(racePatterns) > 0 {
		builds.Go(func() { instrumented, instrumentedError = r.buildVariant(racePatterns, true) })
	}
	builds.Wait()
	return slices.Concat(plain, instrumented), errors.Join(plainError, instrumentedError)
}

// buildVariant compiles all packages with one command, so that none is compiled twice, and then links each.
func (r *runner) buildVariant(patterns []string, usesRaceDetector bool) ([]testPackage, error) {
	output, err := runGo(usesRaceDetector, "list", append([]string{"-test", "-export", "-json=ImportPath,Deps", buildTags}, patterns...)...)
	if err != nil {
		return nil, err
	}
	var packages []testPackage
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed struct {
			ImportPath string
			Deps       []string
		}
		if err := decoder.Decode(&listed); err != nil {
			return nil, fmt.Errorf("decode the output of go list: %w", err)
		}
		if importPath, isTestBinary := strings.CutSuffix(listed.ImportPath, ".test"); isTestBinary {
			found := testPackage{directory: strings.TrimPrefix(importPath, modulePrefix), usesRaceDetector: usesRaceDetector}
			found.executable = filepath.Join(r.directory, strings.ReplaceAll(found.getName(), "/", "_")+".test")
			found.reservesByTest = slices.Contains(listed.Deps, schedulerPath) && strings.HasPrefix(found.directory, "test/")
			packages = append(packages, found)
		}
	}
	linkErrors := make([]error, len(packages))
	var links sync.WaitGroup
	for index, linked := range packages {
		r.linkSlots <- struct{}{}
		links.Go(func() {
			defer func() { <-r.linkSlots }()
			_, linkErrors[index] = runGo(usesRaceDetector, "test", "-c", "-vet=off", buildTags, "-ldflags=-w -checklinkname=0", "-o", linked.executable, "./"+linked.directory)
		})
	}
	links.Wait()
	return packages, errors.Join(linkErrors...)
}

func runGo(usesRaceDetector bool, subcommand string, arguments ...string) ([]byte, error) {
	command := exec.Command("go", subcommand)
	if usesRaceDetector {
		command.Args, command.Env = append(command.Args, raceFlags...), append(os.Environ(), "CGO_ENABLED=1")
	}
	command.Args, command.Stderr = append(command.Args, arguments...), os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", command, err)
	}
	return output, nil
}
