package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

const progressInterval = 100 * time.Millisecond

// printJSON writes value to the command's standard output.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// confirmAction prints question and returns nil if the user answers yes.
func confirmAction(command *cobra.Command, question string) error {
	fmt.Fprintf(command.ErrOrStderr(), "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // no answer means no
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-command.Context().Done():
	}
	return errors.New("not confirmed, so nothing was changed; --yes skips the question")
}

// progressLine is one status line on standard error that is redrawn in place.
// It prints nothing unless that is a terminal, and is safe for concurrent use.
type progressLine struct {
	mu       sync.Mutex
	output   io.Writer
	lastDraw time.Time
}

func newProgressLine(command *cobra.Command) *progressLine {
	if file, ok := command.ErrOrStderr().(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		return &progressLine{output: file}
	}
	return &progressLine{output: io.Discard}
}

// update replaces the line, at most once per progressInterval.
func (p *progressLine) update(format string, arguments ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.lastDraw) >= progressInterval {
		p.lastDraw = time.Now()
		fmt.Fprintf(p.output, "\r\x1b[K"+format, arguments...)
	}
}

// clear removes the line.
func (p *progressLine) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprint(p.output, "\r\x1b[K")
}
