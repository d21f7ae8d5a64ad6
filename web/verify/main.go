// Verify builds the receipt page: one HTML file that contains its style, its script
// and package receipt as WebAssembly, because a page opened from a file cannot fetch others.
//
// Usage, from within the module: go run ./web/verify OUTPUT_FILE
package main

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

var (
	//go:embed page.html
	pageTemplate string
	//go:embed page.css
	pageStyle string
	//go:embed page.js
	pageScript string
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: go run ./web/verify OUTPUT_FILE")
	}
	if err := writePage(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func writePage(outputPath string) error {
	module, err := compileModule()
	if err != nil {
		return err
	}
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("go env GOROOT: %w", err)
	}
	// The runtime support must come from the toolchain that compiled the module.
	runtimeScript, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(goRoot)), "lib", "wasm", "wasm_exec.js"))
	if err != nil {
		return err
	}
	script := string(runtimeScript) + pageScript
	policy := fmt.Sprintf("default-src 'none'; script-src %s 'wasm-unsafe-eval'; style-src %s; img-src data:; base-uri 'none'; form-action 'none'",
		formatHashSource(script), formatHashSource(pageStyle))
	page := strings.NewReplacer("{{policy}}", policy, "{{style}}", pageStyle, "{{script}}", script,
		"{{module}}", base64.StdEncoding.EncodeToString(module)).Replace(pageTemplate)
	return os.WriteFile(outputPath, []byte(page), 0o644)
}

// compileModule returns the WebAssembly module, compressed with gzip.
func compileModule() ([]byte, error) {
	directory, err := os.MkdirTemp("", "receipt-page-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "verify.wasm")
	build := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", path, "github.com/harbornote/shredstore/web/verify/wasm")
	build.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "GOEXPERIMENT=")
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("compile the WebAssembly module: %w: %s", err, output)
	}
	module, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(module)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

// formatHashSource returns the Content-Security-Policy source that allows inline text.
func formatHashSource(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}
