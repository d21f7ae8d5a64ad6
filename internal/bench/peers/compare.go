// Package peers measures Shredstore, NATS, etcd, MinIO, Garage and SeaweedFS with the
// same load generator, each as a fresh three-node cluster on loopback. It is not
// part of the shredstore binary.
package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/bench"
	"github.com/harbornote/shredstore/internal/bench/report"
)

// Options holds the parameters of Compare. The peers' programs are found on PATH.
type Options struct {
	ShredstorePath string
	// BasePort starts a range of 100 free ports; SeaweedFS also uses that range plus 10,000.
	BasePort int
	// MinIOHost is an address of the loopback interface. In a container, MinIO
	// requires one outside 127.0.0.0/8.
	MinIOHost string
	// Duration is the length of each final measurement.
	Duration time.Duration
	// Systems and Workloads select by name. Empty selects all.
	Systems, Workloads []string
}

type system struct {
	name     string
	isS3Peer bool
	// start runs the system and sets the target fields of the configuration.
	start func(context.Context, *cluster, *bench.Config) error
	// The searches start at these rates, which affects only their duration.
	firstWriteRate, firstReadRate float64
	// caveat names a way in which the system does less work than Shredstore.
	caveat string
}

const (
	shredstoreName = "shredstore"
	// maxClosedLoopDuration bounds the disk space that a measurement fills.
	maxClosedLoopDuration = 10 * time.Second
)

var systems = []system{
	{shredstoreName, false, startShredstore, 130_000, 180_000, ""},
	{"nats", false, startNATS, 30_000, 60_000, "reads may be stale"},
	{"etcd", false, startEtcd, 14_000, 33_000, ""},
	{"minio", true, startMinIO, 200, 13_000, "erasure code 2+1"},
	{"garage", true, startGarage, 50, 70_000, ""},
	{"seaweedfs", true, startSeaweedFS, 1000, 29_000, "no fsync"},
}

type workload struct {
	name, description string
	// isS3Only excludes NATS and etcd, whose requests are limited to 1 and 1.5 MiB.
	isS3Only  bool
	configure func(*bench.Config, system)
}

var workloads = []workload{
	{"small-writes", "1 KiB writes/s at p99 <= 50 ms (Shredstore during the erasure wave)", false, func(c *bench.Config, s system) {
		c.SearchStartRate = s.firstWriteRate
	}},
	{"peak-writes", "1 KiB writes/s without a latency limit (Shredstore during the erasure wave)", false, configureClosedLoop},
	{"peak-creations", "1 KiB writes/s of new keys without a latency limit", false, func(c *bench.Config, s system) {
		configureClosedLoop(c, s)
		c.OverwriteFraction = 0
	}},
	{"small-reads", "1 KiB reads/s at p99 <= 50 ms", false, func(c *bench.Config, s system) {
		c.SearchStartRate, c.ReadFraction, c.UserCount, c.ErasureRate = s.firstReadRate, 1, 4000, 0
	}},
	{"large-writes", "2 MiB writes/s on 32 connections", true, func(c *bench.Config, _ system) {
		configureLargeObjects(c)
		c.UserCount, c.OverwriteFraction = 4000, 0
	}},
	{"large-reads", "2 MiB reads/s from a warm cache on 32 connections", true, func(c *bench.Config, _ system) {
		configureLargeObjects(c)
		c.UserCount, c.ReadFraction = 128, 1
	}},
}

func configureClosedLoop(c *bench.Config, s system) {
	c.Concurrency, c.Duration = 2048, min(c.Duration, maxClosedLoopDuration)
	if s.isS3Peer {
		c.Concurrency = 256 // More requests in flight would approach the timeout.
	}
}

func configureLargeObjects(c *bench.Config) {
	c.NoteSizes.MinBytes, c.NoteSizes.MaxBytes, c.Concurrency, c.Distribution, c.ErasureRate, c.ReadBackLimit = 2<<20, 2<<20, 32, bench.DistributionUniform, 0, 200
	c.Duration = min(c.Duration, maxClosedLoopDuration)
}

// Compare writes each measurement's report to log, and the ratios to output. A
// failed measurement does not stop the others.
func Compare(ctx context.Context, options Options, output, log io.Writer) error {
	selectedSystems, systemsErr := selectByName(systems, options.Systems, func(s system) string { return s.name })
	selectedWorkloads, workloadsErr := selectByName(workloads, options.Workloads, func(w workload) string { return w.name })
	failures := errors.Join(systemsErr, workloadsErr)
	if failures != nil {
		return failures
	}
	results := make([][]measurement, len(selectedWorkloads))
	for index, w := range selectedWorkloads {
		for _, s := range selectedSystems {
			if ctx.Err() != nil || w.isS3Only && !s.isS3Peer && s.name != shredstoreName {
				continue
			}
			fmt.Fprintf(log, "\n== %s, %s\n", s.name, w.name)
			result, err := measureSystem(ctx, options, s, w)
			if err == nil {
				results[index] = append(results[index], measurement{s, result})
				err = result.WriteText(log)
			}
			if err == nil && s.name == shredstoreName {
				err = result.Checks.Err()
			}
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s, %s: %w", s.name, w.name, err))
			}
		}
	}
	for index, w := range selectedWorkloads {
		writeRatios(output, w.description, results[index])
	}
	return errors.Join(failures, ctx.Err())
}

func selectByName[Item any](items []Item, names []string, getName func(Item) string) ([]Item, error) {
	if len(names) == 0 {
		return items, nil
	}
	var selected []Item
	for _, name := range names {
		index := slices.IndexFunc(items, func(item Item) bool { return getName(item) == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown name %q", name)
		}
		selected = append(selected, items[index])
	}
	return selected, nil
}

func measureSystem(ctx context.Context, options Options, s system, w workload) (result *report.Report, err error) {
	c, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.destroy()) }()
	config := bench.NewStandardConfig()
	config.Duration, config.TrialDuration, config.Warmup, config.ReadBackLimit = options.Duration, 2*time.Second, 2*time.Second, 5000
	if w.configure(&config, s); s.name != shredstoreName {
		config.ErasureRate = 0
	}
	startupCtx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	if err = s.start(startupCtx, c, &config); err == nil {
		err = waitUntilWritable(startupCtx, config)
	}
	if err != nil {
		return nil, fmt.Errorf("start: %w\n%s", err, c.readLogTail())
	}
	return bench.Run(ctx, config)
}

// waitUntilWritable returns once the target has accepted a few writes.
func waitUntilWritable(ctx context.Context, config bench.Config) error {
	config.Workload = bench.NewStandardConfig().Workload
	config.SetupOnly, config.UserCount, config.PreloadCount, config.ErasureRate = true, 32, 1, 0
	return retryUntilSuccess(ctx, func() error {
		result, err := bench.Run(ctx, config)
		if err != nil {
			return err
		}
		return result.Checks.Err()
	})
}
