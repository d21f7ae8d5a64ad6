package faults

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

const (
	moduleDirectory = "../.."
	// overlayDirectory mirrors the module. Each method in it wraps the real method
	// of the same name, which the build renames to NameUnwrapped.
	overlayDirectory = "testdata/overlay"
)

var methodPattern = regexp.MustCompile(`(?m)^(func \([^)]+\) \w+)\(`)

// buildInstrumentedExecutable returns the real binary with switches that plant a
// bug, or inject a fault that no proxy of TLS connections could.
var buildInstrumentedExecutable = sync.OnceValues(func() (string, error) {
	outputDirectory, err := os.MkdirTemp("", "shredstore-test-overlay-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(outputDirectory)
	overlay := &buildOverlay{Replace: map[string]string{}, outputDirectory: outputDirectory}
	if err := filepath.WalkDir(overlayDirectory, overlay.addWrappers); err != nil {
		return "", err
	}
	encoded, _ := json.Marshal(overlay) // A map of strings is encodable.
	path := filepath.Join(outputDirectory, "overlay.json")
	if err := os.WriteFile(path, encoded, 0o600); err != nil {
		return "", err
	}
	return harness.BuildExecutable("shredstore-instrumented", "-overlay", path)
})

// buildOverlay is the argument of go build -overlay.
type buildOverlay struct {
	Replace         map[string]string
	outputDirectory string
}

func (o *buildOverlay) addWrappers(path string, entry fs.DirEntry, err error) error {
	if err != nil || entry.IsDir() {
		return err
	}
	target := filepath.Join(moduleDirectory, strings.TrimPrefix(path, overlayDirectory))
	o.Replace[target] = path
	wrappers, err := os.ReadFile(path)
	for _, match := range methodPattern.FindAllSubmatch(wrappers, -1) {
		if err := o.replaceText(filepath.Dir(target), match[0], slices.Concat(match[1], []byte("Unwrapped("))); err != nil {
			return err
		}
	}
	return err
}

func (o *buildOverlay) replaceText(packageDirectory string, original, replacement []byte) error {
	paths, _ := filepath.Glob(filepath.Join(packageDirectory, "*.go")) // The pattern is well-formed.
	for _, path := range paths {
		currentPath, isReplaced := o.Replace[path]
		if !isReplaced {
			currentPath = path
		}
		source, err := os.ReadFile(currentPath)
		if err != nil {
			return err
		}
		if bytes.Contains(source, original) {
			o.Replace[path] = filepath.Join(o.outputDirectory, strings.ReplaceAll(path, "/", "_"))
			return os.WriteFile(o.Replace[path], bytes.Replace(source, original, replacement, 1), 0o600)
		}
	}
	return fmt.Errorf("no file in %s contains %q", packageDirectory, original)
}

func getSwitchDirectory(node *harness.Node) string { return node.DataDirectory + ".switches" }

// instrumentNode returns an argument for startRun that enables switchNames on
// every node from the start.
func instrumentNode(t *testing.T, switchNames ...string) func(*harness.Node) {
	return func(node *harness.Node) {
		executable, err := buildInstrumentedExecutable()
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, os.MkdirAll(getSwitchDirectory(node), 0o700))
		node.Command = append([]string{"env", "SHREDSTORE_SWITCH_DIRECTORY=" + getSwitchDirectory(node), executable}, node.Command[1:]...)
		for _, name := range switchNames {
			enableSwitch(t, node, name)
		}
	}
}

// faultSwitch is an enabled switch of one instrumented node.
type faultSwitch struct {
	t    *testing.T
	path string
}

func enableSwitch(t *testing.T, node *harness.Node, name string) faultSwitch {
	path := filepath.Join(getSwitchDirectory(node), name)
	harness.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	return faultSwitch{t, path}
}

func (s faultSwitch) disable() { harness.RequireNoError(s.t, os.Remove(s.path)) }

func (s faultSwitch) countUses() int64 {
	file, err := os.Stat(s.path)
	harness.RequireNoError(s.t, err)
	return file.Size()
}

// waitForUses returns once the switch has taken effect count more times.
func (s faultSwitch) waitForUses(count int64) {
	s.t.Helper()
	expectedCount := s.countUses() + count
	harness.WaitUntil(s.t, filepath.Base(s.path)+" takes effect", func() error {
		if useCount := s.countUses(); useCount < expectedCount {
			return fmt.Errorf("use count = %d, expected %d", useCount, expectedCount)
		}
		return nil
	})
}
