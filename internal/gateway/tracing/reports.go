package tracing

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/stages"
)

// maxTopCount bounds the users, and the partitions, of a cluster's report.
const maxTopCount = 20

func convertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// ListTraces returns the latest traces that match query. Those of classRoutine would hide the others, so only a query
// for errors, a user or a request matches them.
func (r *Recorder) ListTraces(query adminapi.TraceQuery) (list adminapi.TraceList) {
	user, now := r.hashUserID(query.UserID), time.Now()
	isMatch := func(retained *trace) bool {
		return retained.stages.GetElapsed() >= query.SlowerThan &&
			(!query.OnlyErrors || retained.status >= http.StatusBadRequest) &&
			(user == 0 || retained.user == user) &&
			(query.RequestID == "" || strings.EqualFold(retained.id, query.RequestID)) &&
			(query.MaxAge == 0 || now.Sub(retained.stages.GetEndTime()) <= query.MaxAge)
	}
	for class := range classCount {
		if class == classRoutine && !query.OnlyErrors && query.UserID == "" && query.RequestID == "" {
			continue
		}
		// One more than the limit shows that the list is truncated.
		matches, subjects := r.copyTraces(class, isMatch, getLimit(query)+1)
		for index := range matches {
			list.Traces = append(list.Traces, r.describeTrace(&matches[index], subjects[index]))
		}
	}
	return MergeTraces(query, []adminapi.TraceList{list})
}

func getLimit(query adminapi.TraceQuery) int {
	return min(cmp.Or(max(query.Limit, 0), adminapi.DefaultTraceLimit), adminapi.MaxTraceLimit)
}

func (r *Recorder) copyTraces(class traceClass, isMatch func(*trace) bool, maxCount int) (matches []trace, subjects []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for retained := range r.traces[class].iterateFromNewest() {
		if len(matches) < maxCount && isMatch(retained) {
			matches, subjects = append(matches, *retained), append(subjects, r.subjects.getSubject(retained.user))
		}
	}
	return matches, subjects
}

func (r *Recorder) describeTrace(retained *trace, subject string) adminapi.Trace {
	described := adminapi.Trace{
		Time: retained.receivedAt.UTC(), Gateway: r.config.GatewayName, RequestID: retained.id, TraceParent: retained.traceParent,
		Operation: retained.operation, Status: retained.status, Error: retained.errorCode, Subject: subject, Bytes: retained.sizeBytes,
		DurationMillis: convertToMillis(retained.stages.GetElapsed()),
		LongestStage:   retained.stages.Durations.FindLongest().String(), StageMillis: map[string]float64{},
	}
	if retained.stages.Node != 0 {
		described.Partition, described.Node = new(uint32(retained.stages.Partition)), r.config.GetNodeName(retained.stages.Node)
	}
	for stage := range stages.Count {
		if millis := convertToMillis(retained.stages.Durations[stage]); millis > 0 {
			described.StageMillis[stage.String()] = millis
		}
	}
	return described
}

// MergeTraces returns the latest traces of lists, up to the limit of query.
func MergeTraces(query adminapi.TraceQuery, lists []adminapi.TraceList) adminapi.TraceList {
	merged := adminapi.TraceList{Traces: []adminapi.Trace{}}
	for _, list := range lists {
		merged.Traces, merged.Truncated = append(merged.Traces, list.Traces...), merged.Truncated || list.Truncated
	}
	slices.SortFunc(merged.Traces, func(left, right adminapi.Trace) int { return left.Time.Compare(right.Time) })
	if excessCount := len(merged.Traces) - getLimit(query); excessCount > 0 {
		merged.Traces, merged.Truncated = merged.Traces[excessCount:], true
	}
	return merged
}

// SummarizeSeconds returns the retained seconds that had a slow request, in no order.
func (r *Recorder) SummarizeSeconds() (summary adminapi.TraceSummary) {
	r.mutex.Lock()
	seconds := slices.Clone(r.seconds.elements)
	r.mutex.Unlock()
	for _, second := range seconds {
		described := adminapi.SlowSecond{
			Time: time.Unix(second.unixTime, 0).UTC(), MaxMillis: convertToMillis(second.maxDuration), LongestStages: map[string]int64{},
		}
		for stage := range stages.Count {
			if count := second.longestStages[stage]; count > 0 {
				described.LongestStages[stage.String()] = count
				described.Requests += count
			}
		}
		summary.Seconds = append(summary.Seconds, described)
	}
	return summary
}

// MergeSummaries adds up each second of summaries, and orders the seconds.
func MergeSummaries(summaries []adminapi.TraceSummary) adminapi.TraceSummary {
	totals := map[int64]adminapi.SlowSecond{}
	for _, summary := range summaries {
		for _, second := range summary.Seconds {
			total, found := totals[second.Time.Unix()]
			if !found {
				total = adminapi.SlowSecond{Time: second.Time, LongestStages: map[string]int64{}}
			}
			total.Requests, total.MaxMillis = total.Requests+second.Requests, max(total.MaxMillis, second.MaxMillis)
			for stage, count := range second.LongestStages {
				total.LongestStages[stage] += count
			}
			totals[second.Time.Unix()] = total
		}
	}
	merged := adminapi.TraceSummary{Seconds: []adminapi.SlowSecond{}}
	for _, unixTime := range slices.Sorted(maps.Keys(totals)) {
		merged.Seconds = append(merged.Seconds, totals[unixTime])
	}
	return merged
}

// ComputeTop returns the gateway's busiest users and partitions.
func (r *Recorder) ComputeTop() (top adminapi.Top) {
	users, partitions := r.load.computeRates(time.Now())
	for _, partition := range listBusiest(partitions, maxReportedCount) {
		top.Partitions = append(top.Partitions, adminapi.PartitionLoad{Partition: uint32(partition), Load: partitions[partition]})
	}
	busiestUsers := listBusiest(users, maxReportedCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, user := range busiestUsers {
		top.Users = append(top.Users, adminapi.UserLoad{Subject: r.subjects.getSubject(userHash(user)), Load: users[user]})
	}
	return top
}

// MergeTops adds up the loads of several gateways. Users without a subject cannot be matched, and stay separate.
func MergeTops(tops []adminapi.Top) adminapi.Top {
	merged := adminapi.Top{Users: []adminapi.UserLoad{}, Partitions: []adminapi.PartitionLoad{}}
	users, partitions := map[string]adminapi.Load{}, map[uint32]adminapi.Load{}
	for _, top := range tops {
		for _, user := range top.Users {
			if user.Subject == "" {
				merged.Users = append(merged.Users, user)
			} else {
				addLoad(users, user.Subject, user.Load)
			}
		}
		for _, partition := range top.Partitions {
			addLoad(partitions, partition.Partition, partition.Load)
		}
	}
	for _, subject := range listBusiest(users, maxTopCount) {
		merged.Users = append(merged.Users, adminapi.UserLoad{Subject: subject, Load: users[subject]})
	}
	slices.SortStableFunc(merged.Users, func(left, right adminapi.UserLoad) int {
		return cmp.Compare(right.RequestsPerSecond, left.RequestsPerSecond)
	})
	merged.Users = merged.Users[:min(len(merged.Users), maxTopCount)]
	for _, partition := range listBusiest(partitions, maxTopCount) {
		merged.Partitions = append(merged.Partitions, adminapi.PartitionLoad{Partition: partition, Load: partitions[partition]})
	}
	return merged
}

func addLoad[Key comparable](loads map[Key]adminapi.Load, key Key, load adminapi.Load) {
	load.Add(loads[key])
	loads[key] = load
}

// listBusiest returns up to maxCount keys of loads, by descending rate of requests.
func listBusiest[Key cmp.Ordered](loads map[Key]adminapi.Load, maxCount int) []Key {
	keys := slices.SortedFunc(maps.Keys(loads), func(left, right Key) int {
		return cmp.Or(cmp.Compare(loads[right].RequestsPerSecond, loads[left].RequestsPerSecond), cmp.Compare(left, right))
	})
	return keys[:min(len(keys), maxCount)]
}
