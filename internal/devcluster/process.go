package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	stopTimeout     = 15 * time.Second
	probeTimeout    = 2 * time.Second
	maxLogTailBytes = 16 << 10
)

var probeClient = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// Process is one run of a node.
type Process struct {
	NodeSpec
	process *os.Process
	exited  chan struct{}
}

// StartProcess runs spec.Command with its output appended to spec.LogFile. The
// kernel kills the process if this one dies.
func StartProcess(spec NodeSpec) (*Process, error) {
	if err := errors.Join(os.MkdirAll(spec.DataDirectory, 0o700), os.MkdirAll(filepath.Dir(spec.LogFile), 0o700)); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(spec.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(spec.Command[0], spec.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start node %s: %w", spec.Name, err)
	}
	spec.PID = command.Process.Pid
	p := &Process{NodeSpec: spec, process: command.Process, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		_ = command.Wait() // the node's log holds the cause
	}()
	return p, nil
}

// Exited returns a channel that is closed when the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// HasExited reports whether the process has ended.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Signal sends signal unless the process has ended.
func (p *Process) Signal(signal syscall.Signal) { _ = p.process.Signal(signal) }

// Kill ends the process with SIGKILL and waits for it.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Stop asks the process to shut down, and kills it after a timeout.
func (p *Process) Stop() {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

// IsReady reports whether the node's /readyz succeeds.
func (s NodeSpec) IsReady(ctx context.Context) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.MetricsURL+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// ReadLogTail returns the end of the node's log.
func (s NodeSpec) ReadLogTail() []byte {
	file, err := os.Open(s.LogFile)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, _ = file.Seek(-maxLogTailBytes, io.SeekEnd) // fails on a shorter file, which is read whole
	tail, _ := io.ReadAll(file)
	return tail
}

// readLastProblem returns the last line of the node's log above level INFO.
func (s NodeSpec) readLastProblem() string {
	for _, line := range slices.Backward(bytes.Split(bytes.TrimSpace(s.ReadLogTail()), []byte("\n"))) {
		if !bytes.Contains(line, []byte(`"level":"INFO"`)) {
			return string(line)
		}
	}
	return ""
}
