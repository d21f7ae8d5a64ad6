package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/client"
)

// changeList collects the kinds of changes that the cluster has acknowledged to one command.
type changeList struct {
	mutex        sync.Mutex
	descriptions []string
}

func (l *changeList) addChange(description string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.descriptions, description) {
		l.descriptions = append(l.descriptions, description)
	}
}

// printInForce names the acknowledged changes if err means that a later step of the command got no answer.
func (l *changeList) printInForce(ctx context.Context, output io.Writer, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isUnanswered := ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) ||
		errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrDenied)
	if isUnanswered && len(l.descriptions) > 0 {
		fmt.Fprintf(output, "Acknowledged before that, and in force: %s. The end of this command undoes nothing.\n", strings.Join(l.descriptions, "; "))
	}
}
