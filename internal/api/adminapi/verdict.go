package adminapi

// Verdict summarizes the health of a cluster.
type Verdict string

// The verdicts, from the best to the worst.
const (
	VerdictHealthy Verdict = "healthy"
	// VerdictDegraded means that requests succeed, but that redundancy, backups or a node need attention.
	VerdictDegraded Verdict = "degraded"
	// VerdictCritical means that some requests fail, or that data or a receipt's deadline is at risk.
	VerdictCritical Verdict = "critical"
)

// Problem is one reason for a verdict other than VerdictHealthy.
type Problem struct {
	Severity    Verdict `json:"severity"`
	Description string  `json:"description"`
}
