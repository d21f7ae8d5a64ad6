package keyapi

// AbandonedClosure is the payload of MethodAbortClosure.
type AbandonedClosure struct {
	User string `json:"user"`
	// Closure is as in ErasureSubmission.
	Closure uint64 `json:"closure"`
}
