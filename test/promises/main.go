// Command promises checks the promises P1 to P5 of docs/design/promises.md against a
// running test cluster, while someone else injects faults.
//
// It shares no code with the product or its other tests: it has its own request
// signer, receipt verifier and consistency check, and imports only the standard
// library. Credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and
// need the permissions read, write, erase, hold and audit, and no erasure quota.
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
