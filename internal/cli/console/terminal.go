package console

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

const progressInterval = 100 * time.Millisecond

// PrintJSON writes value to the command's standard output.
func PrintJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// ProgressLine is one status line on standard error that is redrawn in place.
// It prints nothing unless that is a terminal, and is safe for concurrent use.
type ProgressLine struct {
	mu       sync.Mutex
	output   io.Writer
	lastDraw time.Time
}

// NewProgressLine returns the progress line of command.
func NewProgressLine(command *cobra.Command) *ProgressLine {
	if file, ok := command.ErrOrStderr().(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		return &ProgressLine{output: file}
	}
	return &ProgressLine{output: io.Discard}
}

// Update replaces the line, at most once per progressInterval.
func (p *ProgressLine) Update(format string, arguments ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.lastDraw) >= progressInterval {
		p.lastDraw = time.Now()
		fmt.Fprintf(p.output, "\r\x1b[K"+format, arguments...)
	}
}

// Clear removes the line.
func (p *ProgressLine) Clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprint(p.output, "\r\x1b[K")
}
