package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
)

const (
	readinessPollInterval = 50 * time.Millisecond
	problemReportInterval = 5 * time.Second
)

// Manifest is the content of cluster.json.
type Manifest struct {
	BackupRepository string     `json:"backup_repository"`
	Nodes            []NodeSpec `json:"nodes"`
}

// Run starts one process for each node, writes the env file and cluster.json
// once they serve requests, and stops them when ctx ends. It does not restart a
// node that exits.
func Run(ctx context.Context, options Options, output io.Writer) error {
	lock, err := node.LockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	manifestPath := filepath.Join(options.Directory, "cluster.json")
	if err := checkForeignFiles(options.Directory, manifestPath); err != nil {
		return err
	}
	if err := os.RemoveAll(manifestPath); err != nil {
		return err
	}
	layout, err := Prepare(options)
	if err != nil {
		return err
	}
	if err := layout.checkAddresses(); err != nil {
		return err
	}
	var processes []*Process
	defer func() { stopProcesses(processes) }()
	for _, spec := range layout.ListNodes() {
		process, err := StartProcess(spec)
		if err != nil {
			return err
		}
		processes = append(processes, process)
	}
	if err := WaitUntilReady(ctx, processes, output); err != nil {
		return err
	}
	if err := layout.confirmCopiedArchive(ctx, output); err != nil {
		return err
	}
	if err := layout.WriteClientFiles(ctx); err != nil {
		return err
	}
	if err := writeManifest(manifestPath, layout, processes); err != nil {
		return err
	}
	defer os.Remove(manifestPath)
	fmt.Fprintf(output, "The cluster is ready: %d key nodes, %d storage nodes, %d gateways. Its seal stores are in %s.\n",
		layout.KeyNodeCount, layout.StorageNodeCount, layout.GatewayCount, layout.SealDirectory)
	fmt.Fprintf(output, "To use it, run in another shell:\n  . %s\n", quoteForShell(layout.getEnvironmentFile()))
	reportExits(ctx, processes, output)
	return nil
}

// checkForeignFiles fails if directory holds no cluster, but has a file that a new
// cluster would replace.
func checkForeignFiles(directory, manifestPath string) error {
	layout := &Layout{Options: Options{Directory: directory}}
	if _, err := os.Stat(node.GetTokenPath(layout.getTokenDirectory(), wire.RoleKey)); err == nil {
		return nil
	}
	for _, path := range []string{manifestPath, layout.getEnvironmentFile(), layout.TrustFile()} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("a new cluster would replace %s; choose another directory", path)
		}
	}
	return nil
}

// WaitUntilReady returns once every process has been ready, or with an error
// when one exits first. It reports to output why the others are not ready.
func WaitUntilReady(ctx context.Context, processes []*Process, output io.Writer) error {
	poll, report := time.Tick(readinessPollInterval), time.Tick(problemReportInterval)
	reported := map[string]bool{"": true}
	for waiting := processes; len(waiting) > 0; {
		if waiting[0].IsReady(ctx) {
			waiting = waiting[1:]
			continue
		}
		for _, process := range processes {
			if process.HasExited() {
				return fmt.Errorf("node %s exited: %s (see %s)", process.Name, process.readLastProblem(), process.LogFile)
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("node %s is not ready: %w", waiting[0].Name, ctx.Err())
		case <-poll:
		case <-report:
			if problem := waiting[0].readLastProblem(); !reported[problem] {
				reported[problem] = true
				fmt.Fprintf(output, "Waiting for %s: %s\n", waiting[0].Name, problem)
			}
		}
	}
	return nil
}

func writeManifest(path string, layout *Layout, processes []*Process) error {
	manifest := Manifest{BackupRepository: layout.BackupRepository}
	for _, process := range processes {
		manifest.Nodes = append(manifest.Nodes, process.NodeSpec)
	}
	encoded, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return node.WritePrivateFile(path, append(encoded, '\n'))
}

// reportExits names each process that exits, until ctx ends.
func reportExits(ctx context.Context, processes []*Process, output io.Writer) {
	exits := make(chan *Process, len(processes))
	for _, process := range processes {
		go func() {
			<-process.Exited()
			exits <- process
		}()
	}
	for {
		select {
		case <-ctx.Done():
			return
		case process := <-exits:
			fmt.Fprintf(output, "Node %s exited (see %s). Its command in cluster.json restarts it.\n", process.Name, process.LogFile)
		}
	}
}

// stopProcesses stops gateways first, while they can still release their leases.
func stopProcesses(processes []*Process) {
	for _, stopGateways := range []bool{true, false} {
		var stops sync.WaitGroup
		for _, process := range processes {
			if isGateway := process.Role == wire.RoleGateway.String(); isGateway == stopGateways {
				stops.Go(process.Stop)
			}
		}
		stops.Wait()
	}
}
