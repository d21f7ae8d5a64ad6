// Command promises checks the promises P1 to P5 of docs/design/promises.md against a
// running test cluster, while someone else injects faults.
//
// It shares no code with the product or its other tests: it has its own request
// signer, receipt verifier and consistency check, and imports only the standard
// library. Credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and
// need the permissions read, write, erase, hold and audit, and no erasure quota.
//
// docs/design/testing.md says how to run it.
//
// # The load
//
// The load has notes, repeated downloads of photos, paged listings, and objects that all gateways write, with and
// without a condition, and read after each write. It has single erasures, purges, suspensions and scheduled erasures,
// of which some are cancelled, held or released. Each gateway creates and erases up to five batches of --purge-size
// users a second (default 20). A batch of 1,000 spans several epochs. For power losses, add --uploaders 2, which keeps
// blob writes in flight, and restart the gateways before a reread to empty their caches.
//
// # What is checked
//
// run and reread check the rules up to health. reread first reads every object, listing and receipt again; --restored
// exempts objects that were once deleted.
//
//   - P1: puts, gets, deletes and listings are linearizable for each object. Each listing page shows one instant. At
//     most one conditional put replaces each value. A hold keeps the overwritten version. No erasure starts early, or
//     after an acknowledged cancellation or hold.
//   - P2, P3: after a receipt, every request for its user gets 410, 503 or no reply. No batch creates an erased user
//     again.
//   - P4: every acknowledged erasure that is due gets a valid receipt that never changes. Cancellations and holds
//     stay in force.
//   - API: every reply is well formed and documented. After a 202, the user is refused by the gateway that sent it
//     and by any gateway that must look up the key.
//   - suspension: every gateway answers 403 from the acknowledgement of a suspension until its cancellation, and at
//     no other time.
//   - health: from 9 s into a node's outage, status shows the node as down, does not count its share, and does not
//     call its partitions and volumes healthy. No volume is lost. safe-to-stop never approves nodes without which the
//     key service or a partition would lack a majority, or no gateway would remain.
//   - inspect: no file contains a user ID, name, header value, body or ETag, raw, in hexadecimal or in Base64. audit
//     recovers every live user and no erased one; of a batch, it is asked for one user, and its total of recovered
//     keys covers the others.
//
// audit is inconclusive for a user whose wrapped key is in none of the files, so copy key nodes' data directories
// during the run. The checker sends no copy, multipart upload, range read or versioned write. The fault tests do.
//
// # On one machine
//
// "go test ./test/promises" runs the checker on local clusters.
//
// The tests inject these faults:
//
//   - TestPromisesHoldUnderFaults: kills, pauses, partitions, old and empty disks; then the loss of all storage
//     disks, and restores.
//   - TestPromisesHoldAcrossKeyLeaderChanges: the key leader is cut off with a gateway, paused and killed.
//   - TestReadsAreLinearizableAcrossPartitionLeaderChanges: a partition leader is cut off in one or both directions,
//     also after a pause, during a split and while its replicas move.
//   - TestPhotosSurviveSealingRepairAndReclamation: blob nodes are lost, cut off, rolled back and drained, and killed
//     during repair. Once status is healthy, every photo must be readable without two of them.
//   - TestPromisesHoldOnFullAndHungDisks, TestPromisesHoldOnWrongMounts: full and hung disks under the leaders and
//     under all nodes; exchanged and unmounted disks and seal stores. Both need root and loop devices.
//   - TestPromisesHoldUnderOverload: 3,000 clients on nodes with one core, a pause of all storage nodes, and a killed
//     leader.
//   - TestPromisesHoldUnderClockSkew: wall clocks step by up to 400 days on two key nodes and a storage node, and by
//     20 days on a gateway.
//   - TestPromisesHoldWithEmulatedTPMs: swtpm is killed and cleared.
//   - TestPromisesHoldDuringRollingUpgrade: an upgrade from the previous release, with splits and lost leaders
//     between the steps.
//
// SHREDSTORE_LONG_TESTS=1 repeats the faults and selects the largest batches, and needs about 15 GB of disk. "go test
// ./test/compatibility" opens the files of each release, which test/compatibility/testdata/README.md describes.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

const usage = `Usage: promises COMMAND --record FILE [flags]

  run --endpoints URL,... --trust FILE [--nodes NAME=URL,...]
        Send load and an erasure wave until --duration or a signal, read everything
        back, write the record and check it.
  reread --endpoints URL,... --trust FILE [--restored]
        Read everything back again, extend the record and check it.
  inspect --shredstore BINARY [--tpm DEVICE]... PATH...
        Search the files for the record's user data, and run 'audit' over them.
`

type options struct {
	workload                          workloadConfig
	recordPath, trustPath, executable string
	duration                          time.Duration
	isRestored                        bool
	paths, tpmDevices                 []string
}

func main() {
	var o options
	flags := flag.NewFlagSet("promises", flag.ExitOnError)
	flags.Usage = func() {
		fmt.Fprint(os.Stderr, usage, "\nFlags:\n")
		flags.PrintDefaults()
	}
	endpoints := flags.String("endpoints", "", "gateway URLs, comma-separated")
	flags.StringVar(&o.recordPath, "record", "", "JSON file of every request and reply")
	flags.StringVar(&o.trustPath, "trust", "", "the cluster's trust file")
	flags.StringVar(&o.executable, "shredstore", "shredstore", "the binary that runs the audit")
	flags.DurationVar(&o.duration, "duration", time.Minute, "length of the load")
	flags.IntVar(&o.workload.clientsPerEndpoint, "clients", 4, "concurrent clients of each gateway")
	flags.IntVar(&o.workload.uploadersPerEndpoint, "uploaders", 0, "further clients of each gateway that only add photos, at up to 6 MiB/s each")
	flags.IntVar(&o.workload.purgeSize, "purge-size", 20, "users that each gateway creates and erases in one batch, 1 to 1000")
	flags.DurationVar(&o.workload.finishTimeout, "finish-timeout", 10*time.Minute, "limit for the last receipts and reads")
	flags.Func("nodes", "NAME=URL of each node's metrics listener, comma-separated; status is checked against their outages", o.parseNodes)
	flags.Func("tpm", "a TPM device that holds a seal store; repeatable", func(device string) error {
		o.tpmDevices = append(o.tpmDevices, device)
		return nil
	})
	flags.BoolVar(&o.isRestored, "restored", false, "a backup was restored, so deleted objects may exist again")
	_ = flags.Parse(os.Args[min(2, len(os.Args)):]) // exits on an error
	isPurgeSizeValid := o.workload.purgeSize >= 1 && o.workload.purgeSize <= maxPurgeSize
	if o.paths = flags.Args(); o.recordPath == "" || !isPurgeSizeValid || (*endpoints == "" && len(o.paths) == 0) {
		flags.Usage()
		os.Exit(2)
	}
	o.workload.endpoints = strings.Split(*endpoints, ",")
	o.workload.credentials = credentials{os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")}
	result, err := o.runCommand(context.Background(), os.Args[1])
	if result != nil {
		fmt.Print(result)
		err = errors.Join(err, result.getError())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "promises:", err)
		os.Exit(1)
	}
}

func (o *options) parseNodes(list string) error {
	o.workload.metricsURLs = map[string]string{}
	for node := range strings.SplitSeq(list, ",") {
		name, metricsURL, _ := strings.Cut(node, "=")
		if !strings.HasPrefix(metricsURL, "http://") {
			return fmt.Errorf("node is %q, expected NAME=http://HOST:PORT", node)
		}
		o.workload.metricsURLs[name] = metricsURL
	}
	return nil
}

func (o *options) runCommand(ctx context.Context, command string) (*report, error) {
	switch command {
	case "run":
		loadContext, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
		defer stop()
		time.AfterFunc(o.duration, stop)
		return o.extendRecord(newRecord(), func(w *workload) error { return w.run(ctx, loadContext.Done()) })
	case "reread":
		history, err := readRecord(o.recordPath)
		if err != nil {
			return nil, err
		}
		return o.extendRecord(history, func(w *workload) error { return w.reread(ctx, o.isRestored) })
	case "inspect":
		history, err := readRecord(o.recordPath)
		if err != nil {
			return nil, err
		}
		return inspectFiles(ctx, history, o.executable, o.paths, o.tpmDevices)
	}
	return nil, fmt.Errorf("command is %q, expected run, reread or inspect", command)
}

// extendRecord saves and checks history even if sendRequests fails.
func (o *options) extendRecord(history *record, sendRequests func(*workload) error) (*report, error) {
	trust, err := readTrust(o.trustPath)
	if err != nil {
		return nil, err
	}
	o.workload.trust = trust
	err = sendRequests(newWorkload(o.workload, history))
	return checkRecord(history, trust), errors.Join(err, history.writeFile(o.recordPath))
}
