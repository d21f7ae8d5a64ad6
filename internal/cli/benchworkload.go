package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/harbornote/shredstore/internal/bench"
	"github.com/harbornote/shredstore/internal/bench/model"
)

func registerWorkloadFlags(flags *pflag.FlagSet, w *bench.Workload) {
	flags.IntVar(&w.UserCount, "users", w.UserCount, "number of users, over all shards")
	flags.StringVar(&w.Distribution, "distribution", w.Distribution, "zipf, uniform, or hot (one user)")
	flags.Float64Var(&w.ZipfExponent, "zipf-exponent", w.ZipfExponent, "skew of zipf, below 1")
	flags.IntVar(&w.SessionCount, "sessions", w.SessionCount, "apply the distribution to this many users at a time")
	flags.DurationVar(&w.SessionDuration, "session-duration", w.SessionDuration, "mean length of a session")
	flags.Float64Var(&w.BackgroundFraction, "background-fraction", w.BackgroundFraction, "fraction of requests from uniformly drawn users")
	flags.Float64Var(&w.BurstFraction, "burst-fraction", w.BurstFraction, "raise all rates by this fraction for half a second in ten")
	flags.Float64Var(&w.MaxUserRate, "max-user-rate", w.MaxUserRate, "cap on one user's mean requests per second")
	flags.Var((*sizesFlag)(&w.NoteSizes), "size", "`SIZE` of a note, a log-uniform range MIN..MAX, or a log-normal MEDIAN~SIGMA..MAX")
	flags.Float64Var(&w.OverwriteFraction, "overwrite-fraction", w.OverwriteFraction, "fraction of writes that replace an object")
	flags.Float64Var(&w.ReadFraction, "read-fraction", w.ReadFraction, "fraction of requests that are reads")
	flags.Float64Var(&w.RangeFraction, "range-fraction", w.RangeFraction, "fraction of reads that ask for a byte range")
	flags.Float64Var(&w.ListFraction, "list-fraction", w.ListFraction, "fraction of requests that list a first page")
	flags.Float64Var(&w.DeleteFraction, "delete-fraction", w.DeleteFraction, "fraction of requests that are deletes")
	flags.IntVar(&w.ListingPageSize, "page-size", w.ListingPageSize, "keys in a page of a listing, at most")
	flags.IntVar(&w.PreloadCount, "preload", w.PreloadCount, "objects to write for each user first (at least 1 with reads)")
	flags.Int64Var(&w.MaxTotalNoteBytes, "max-total-note-bytes", w.MaxTotalNoteBytes, "stop creating notes at this many bytes")
	flags.Float64Var(&w.ErasureRate, "erasure-rate", w.ErasureRate, "erasures per second")
	flags.IntVar(&w.ErasureBatchCount, "erasure-batch", w.ErasureBatchCount, "users in each erasure request; 0 sends one request every 100 ms")
	flags.DurationVar(&w.WaveDelay, "wave-delay", w.WaveDelay, "start the erasures this long into the measurement")
	flags.DurationVar(&w.WaveDuration, "wave-duration", w.WaveDuration, "stop the erasures after this long")
	flags.Float64Var(&w.PhotoRate, "photo-rate", w.PhotoRate, "additional photo uploads per second")
	flags.Float64Var(&w.PhotoReadRate, "photo-read-rate", w.PhotoReadRate, "additional photo downloads per second")
	flags.Var((*sizesFlag)(&w.PhotoSizes), "photo-size", "`SIZE` of a photo, in the forms of --size")
	flags.DurationVar(&w.PhotoLifetime, "photo-lifetime", w.PhotoLifetime, "delete each photo after this long")
	flags.Float64Var(&w.SignupRate, "signup-rate", w.SignupRate, "additional CreateBucket requests per second")
	flags.Float64Var(&w.ListRate, "list-rate", w.ListRate, "additional listings of one page per second")
}

// buildWorkload returns the workload called name, varied by the flags that are set.
// Another S3 server has no users to create or erase.
func buildWorkload(name string, isOtherServer bool, flags *pflag.FlagSet) (workload bench.Workload, err error) {
	newWorkload := map[string]func() bench.Workload{"standard": bench.NewStandardWorkload, "app": bench.NewAppWorkload}[name]
	if newWorkload == nil {
		return workload, fmt.Errorf("--workload is %q, expected standard or app", name)
	}
	if workload = newWorkload(); isOtherServer {
		workload.ErasureRate, workload.SignupRate = 0, 0
	}
	variations := pflag.NewFlagSet("", pflag.ContinueOnError)
	registerWorkloadFlags(variations, &workload)
	flags.Visit(func(flag *pflag.Flag) {
		if variations.Lookup(flag.Name) != nil {
			err = errors.Join(err, variations.Set(flag.Name, flag.Value.String()))
		}
	})
	return workload, err
}

// sizesFlag implements pflag.Value.
type sizesFlag model.Sizes

func (*sizesFlag) Type() string { return "sizes" }

func (f *sizesFlag) String() string {
	switch {
	case f.MedianBytes > 0:
		return fmt.Sprintf("%d~%g..%d", f.MedianBytes, f.Sigma, f.MaxBytes)
	case f.MinBytes != f.MaxBytes:
		return fmt.Sprintf("%d..%d", f.MinBytes, f.MaxBytes)
	}
	return strconv.Itoa(f.MaxBytes)
}

func (f *sizesFlag) Set(text string) (err error) {
	lowerText, maxText, isRange := strings.Cut(text, "..")
	lowerText, sigmaText, isLogNormal := strings.Cut(lowerText, "~")
	if !isRange {
		maxText = lowerText
	}
	lowerBytes, lowerErr := humanize.ParseBytes(lowerText)
	maxBytes, maxErr := humanize.ParseBytes(maxText)
	*f = sizesFlag{MinBytes: int(min(lowerBytes, math.MaxInt32)), MaxBytes: int(min(maxBytes, math.MaxInt32))}
	if isLogNormal {
		f.MedianBytes, f.MinBytes = f.MinBytes, model.MinValueBytes
		f.Sigma, err = strconv.ParseFloat(sigmaText, 64)
	}
	if cmp.Or(lowerErr, maxErr, err) != nil {
		return errors.New("expected a size such as 100, 64KiB, 100..64KiB or 1KiB~1..256KiB")
	}
	return nil
}
