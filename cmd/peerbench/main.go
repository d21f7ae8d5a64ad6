// Command peerbench compares Shredstore with etcd, MinIO, Garage and SeaweedFS.
// scripts/compare-peers.sh installs those and runs it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/harbornote/shredstore/internal/bench/peers"
)

func main() {
	if err := runComparison(); err != nil {
		fmt.Fprintln(os.Stderr, "peerbench:", err)
		os.Exit(1)
	}
}

func runComparison() (err error) {
	var options peers.Options
	pflag.StringVar(&options.ShredstorePath, "shredstore", "bin/shredstore", "`PATH` of the shredstore binary")
	pflag.IntVar(&options.BasePort, "base-port", 19600, "first of 100 free loopback ports")
	pflag.StringVar(&options.MinIOHost, "minio-host", "127.0.0.1", "`ADDRESS` of the loopback interface for MinIO")
	pflag.DurationVar(&options.Duration, "duration", 15*time.Second, "length of each final measurement")
	pflag.StringSliceVar(&options.Systems, "systems", nil, "subset of shredstore,nats,etcd,minio,garage,seaweedfs")
	pflag.StringSliceVar(&options.Workloads, "workloads", nil, "subset of small-writes,peak-writes,small-reads,large-writes,large-reads")
	pflag.Parse()
	if options.ShredstorePath, err = filepath.Abs(options.ShredstorePath); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return peers.Compare(ctx, options, os.Stdout, os.Stderr)
}
