package report

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const maxExampleCount = 10

// AppendExample adds message to examples unless it is present or they are full.
func AppendExample(examples []string, message string) []string {
	if len(examples) >= maxExampleCount || slices.Contains(examples, message) {
		return examples
	}
	return append(examples, message)
}

// Merge sums the reports of distinct shards of one run, second by second.
// Percentiles come from the merged histograms.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	first := reports[0]
	merged := &Report{
		FormatVersion: FormatVersion, Workload: first.Workload, ShardCount: first.ShardCount,
		Start: first.Start, LatencyLimitMs: first.LatencyLimitMs, Series: newSeries(len(first.Series)),
	}
	for index, shard := range reports {
		if err := merged.checkMergeable(shard); err != nil {
			return nil, fmt.Errorf("report %d of %d: %w", index+1, len(reports), err)
		}
		merged.addReport(shard)
	}
	slices.Sort(merged.Shards)
	for _, second := range merged.Series {
		second.computeDerivedFields(1)
	}
	merged.SetSeries(merged.Series)
	return merged, nil
}

func (r *Report) checkMergeable(other *Report) error {
	switch {
	case other.FormatVersion != FormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", other.FormatVersion, FormatVersion)
	case other.Workload != r.Workload || other.ShardCount != r.ShardCount || other.LatencyLimitMs != r.LatencyLimitMs:
		return errors.New("workload, shard count or latency limit differs from the first report's")
	case other.Start.Sub(r.Start).Abs() > time.Second/2 || len(other.Series) != len(r.Series):
		return fmt.Errorf("covers %d s from %s, but the first report covers %d s from %s; run all shards with the same --start-at",
			len(other.Series), other.Start.Format(time.RFC3339), len(r.Series), r.Start.Format(time.RFC3339))
	}
	for _, shardIndex := range other.Shards {
		if slices.Contains(r.Shards, shardIndex) {
			return fmt.Errorf("shard %d appears twice", shardIndex)
		}
	}
	return nil
}

func (r *Report) addReport(other *Report) {
	r.Shards = append(r.Shards, other.Shards...)
	r.Trials = append(r.Trials, other.Trials...)
	r.TargetRate += other.TargetRate
	r.GeneratorCores += other.GeneratorCores
	r.Checks.addChecks(other.Checks)
	for index, second := range other.Series {
		r.Series[index].addInterval(second)
	}
	for _, step := range other.Steps {
		index := slices.IndexFunc(r.Steps, func(existing Step) bool { return existing.Name == step.Name })
		if index < 0 {
			r.Steps = append(r.Steps, step)
			continue
		}
		r.Steps[index].ItemCount += step.ItemCount
		r.Steps[index].Seconds = max(r.Steps[index].Seconds, step.Seconds)
	}
}

func (c *Checks) addChecks(other Checks) {
	c.WrongAnswerCount += other.WrongAnswerCount
	c.ErasuresRequested += other.ErasuresRequested
	c.ReceiptsVerified += other.ReceiptsVerified
	c.ReadsRefused += other.ReadsRefused
	c.UnansweredCount += other.UnansweredCount
	for _, message := range other.WrongAnswers {
		c.WrongAnswers = AppendExample(c.WrongAnswers, message)
	}
	for _, message := range other.Errors {
		c.Errors = AppendExample(c.Errors, message)
	}
}
