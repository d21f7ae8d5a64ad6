package tracing

import (
	"context"
	"log/slog"

	"golang.org/x/time/rate"

	"github.com/harbornote/shredstore/internal/api/stages"
)

const (
	// Each class of traces may log logLinesPerSecond, after a burst of logBurstLines.
	logLinesPerSecond = 2
	logBurstLines     = 20
	// maxQueuedLogLines is reached only if the log's writer blocks.
	maxQueuedLogLines = 256
)

type logLine struct {
	trace
	class traceClass
	// omittedCount is the number of requests of the class that were not logged since its previous line.
	omittedCount int
}

// requestLog queues the lines that Run writes. The Recorder's mutex guards it.
type requestLog struct {
	limiters      [classCount]*rate.Limiter
	omittedCounts [classCount]int
	lines         []logLine
}

func newRequestLog() (log requestLog) {
	for class := range classCount {
		log.limiters[class] = rate.NewLimiter(logLinesPerSecond, logBurstLines)
	}
	return log
}

// enqueueTrace reports whether retained will be logged.
func (l *requestLog) enqueueTrace(retained *trace, class traceClass) bool {
	if len(l.lines) >= maxQueuedLogLines || !l.limiters[class].AllowN(retained.stages.GetEndTime(), 1) {
		l.omittedCounts[class]++
		return false
	}
	l.lines = append(l.lines, logLine{trace: *retained, class: class, omittedCount: l.omittedCounts[class]})
	l.omittedCounts[class] = 0
	return true
}

func (l *requestLog) takeLines() (lines []logLine) {
	lines, l.lines = l.lines, nil
	return lines
}

func (r *Recorder) writeLogLine(line *logLine) {
	r.mutex.Lock()
	subject := r.subjects.getSubject(line.user)
	r.mutex.Unlock()
	attributes := []slog.Attr{
		slog.String("request_id", line.id), slog.String("operation", line.operation), slog.Int("status", line.status),
		slog.Float64("duration_ms", convertToMillis(line.stages.GetElapsed())),
	}
	for _, text := range []slog.Attr{slog.String("code", line.errorCode), slog.String("subject", subject), slog.String("traceparent", line.traceParent)} {
		if text.Value.String() != "" {
			attributes = append(attributes, text)
		}
	}
	if line.stages.Node != 0 {
		attributes = append(attributes, slog.Any("partition", line.stages.Partition), slog.String("leader", r.config.GetNodeName(line.stages.Node)))
	}
	for stage := range stages.Count {
		if millis := convertToMillis(line.stages.Durations[stage]); millis > 0 {
			attributes = append(attributes, slog.Float64(stage.String()+"_ms", millis))
		}
	}
	if line.omittedCount > 0 {
		attributes = append(attributes, slog.Int("omitted_before", line.omittedCount))
	}
	switch logger := r.config.Logger; line.class {
	case classSlow:
		logger.LogAttrs(context.Background(), slog.LevelInfo, "slow request", attributes...)
	case classClientError:
		logger.LogAttrs(context.Background(), slog.LevelInfo, "refused request", attributes...)
	default:
		logger.LogAttrs(context.Background(), slog.LevelWarn, "failed request", attributes...)
	}
}
