package adminapi

import "time"

// SlowRequestThreshold is the duration from which a gateway retains the trace of a successful request.
const SlowRequestThreshold = 50 * time.Millisecond

// Trace describes one slow or failed request. It names no object.
type Trace struct {
	// Time is when the request arrived, by its gateway's clock.
	Time      time.Time `json:"time"`
	Gateway   string    `json:"gateway"`
	RequestID string    `json:"request_id"`
	// TraceParent is the client's W3C traceparent header, if that was valid.
	TraceParent string `json:"traceparent,omitempty"`
	Operation   string `json:"operation"`
	Status      int    `json:"status"`
	// Error is the S3 error code.
	Error string `json:"error,omitempty"`
	// Subject is empty if the request has no authenticated user, or the gateway has not looked the subject up.
	Subject string `json:"subject,omitempty"`
	// Partition and Node are those of the request's last call to storage, if it made one.
	Partition *uint32 `json:"partition,omitempty"`
	Node      string  `json:"node,omitempty"`
	// Bytes counts the bodies of the request and of the response.
	Bytes          int64   `json:"bytes"`
	DurationMillis float64 `json:"duration_ms"`
	LongestStage   string  `json:"longest_stage"`
	// StageMillis holds the stages that took any time. They add up to DurationMillis.
	StageMillis map[string]float64 `json:"stages_ms"`
}

// GatewayCoverage tells which gateways a report covers.
type GatewayCoverage struct {
	Gateways []string `json:"gateways"`
	// Warnings explain each gateway that is missing.
	Warnings []string `json:"warnings,omitempty"`
}

// TraceList is the response of GET traces.
type TraceList struct {
	// Traces are in the order of their arrival.
	Traces []Trace `json:"traces"`
	// Truncated means that more traces matched than the limit allows.
	Truncated bool `json:"truncated"`
	GatewayCoverage
}

// SlowSecond summarizes all slow requests that ended in one second.
type SlowSecond struct {
	Time      time.Time `json:"time"`
	Requests  int64     `json:"requests"`
	MaxMillis float64   `json:"max_ms"`
	// LongestStages counts the requests by their longest stage.
	LongestStages map[string]int64 `json:"longest_stages"`
}

// TraceSummary is the response of GET traces/summary. It omits the seconds without a slow request.
type TraceSummary struct {
	Seconds []SlowSecond `json:"seconds"`
	GatewayCoverage
}

// Load is the recent traffic of one user or partition.
type Load struct {
	RequestsPerSecond float64 `json:"requests_per_second"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
	// SlowPerSecond and FailedPerSecond are parts of RequestsPerSecond. Only a status of 500 or more counts as failed.
	SlowPerSecond   float64 `json:"slow_per_second"`
	FailedPerSecond float64 `json:"failed_per_second"`
}

// Add adds the rates of other.
func (l *Load) Add(other Load) {
	l.RequestsPerSecond += other.RequestsPerSecond
	l.BytesPerSecond += other.BytesPerSecond
	l.SlowPerSecond += other.SlowPerSecond
	l.FailedPerSecond += other.FailedPerSecond
}

// UserLoad is the load of one user. Subject is empty if the gateway has not looked it up.
type UserLoad struct {
	Subject string `json:"subject"`
	Load
}

// PartitionLoad is the load of one partition.
type PartitionLoad struct {
	Partition uint32 `json:"partition"`
	Load
}

// Top is the response of GET top. Both lists start with the highest rate of requests.
type Top struct {
	Users      []UserLoad      `json:"users"`
	Partitions []PartitionLoad `json:"partitions"`
	GatewayCoverage
}
