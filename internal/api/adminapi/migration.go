package adminapi

// MigrationHeader marks an S3 request of `shredstore migrate`. Its value is MigrationAdd for a
// write that changes no existing object, and else MigrationReplace.
const (
	MigrationHeader  = "x-shredstore-migration"
	MigrationAdd     = "add"
	MigrationReplace = "replace"
)

// MigrationRunHeader repeats MigrationRequest.Run in each S3 request of that run.
const MigrationRunHeader = "x-shredstore-migration-run"

// MigrationTagKey is the bucket tag that identifies the user's prefix in the source. MigrationListedSuffix
// follows its value once a run has named the user in a list.
const (
	MigrationTagKey       = "shredstore-migration-source"
	MigrationListedSuffix = "-listed"
)

// CodeMigrationRefused is the S3 error code of a migration's write that could undo a client's.
const CodeMigrationRefused = "MigrationRefused"

// MigrationRequest is the body of POST migrations/USER.
type MigrationRequest struct {
	// Origin becomes the value of MigrationTagKey. A bucket with the tag of another origin refuses the request.
	Origin string `json:"origin"`
	// Resume states that the bucket has the tag of this origin, so an earlier run wrote the user's objects.
	Resume bool `json:"resume,omitempty"`
	// AssumesUnused states that no other client has written to the user. Only with it does a migration continue
	// that release 0.4.0 or earlier began, or whose partition has been restored or recovered since.
	AssumesUnused bool `json:"assume_unused,omitempty"`
	// Run identifies one run of the command. The writes of earlier runs are refused from now on.
	Run string `json:"run,omitempty"`
	// PreviousRun must be the user's current run, so that a late copy of the request changes nothing.
	PreviousRun string `json:"previous_run,omitempty"`
}

// MigrationResponse answers a MigrationRequest.
type MigrationResponse struct {
	// OtherRun is the user's current run if that is neither Run nor PreviousRun. Nothing has changed then.
	OtherRun string `json:"other_run,omitempty"`
}
