package wire

import "fmt"

// ClusterVersion names the set of commands, RPCs and formats that every node of
// a cluster understands. The controller raises it once all nodes run a release
// that supports the next one, and it never decreases.
type ClusterVersion uint32

const (
	// ClusterVersion1 is that of releases 0.1.0 and 0.2.0, which report none.
	ClusterVersion1 ClusterVersion = iota + 1
	// ClusterVersion2 is that of release 0.3.0.
	ClusterVersion2
	// ClusterVersion3 is that of release 0.4.0.
	ClusterVersion3
	// ClusterVersion4 is that of release 0.5.0.
	ClusterVersion4
	// ClusterVersion5 is that of release 0.6.0.
	ClusterVersion5
	// ClusterVersion6 is that of release 0.7.0.
	ClusterVersion6

	// MinClusterVersion is that of the oldest release that may run beside this build. A cluster
	// below it is raised to it by its controller, before that answers any node. So only code that
	// reads stored data, or the key service's state, can find a lower version.
	MinClusterVersion = ClusterVersion4
	// MaxClusterVersion is the newest version that this build supports.
	MaxClusterVersion = ClusterVersion6
)

// Release names this build. The linker sets it in release builds.
var Release = "development"

// Require returns ErrUnavailable unless v is at least required, which operation needs.
func (v ClusterVersion) Require(required ClusterVersion, operation string) error {
	if v >= required {
		return nil
	}
	return fmt.Errorf("%s needs cluster version %d, and the cluster is at version %d; finish upgrading or remove the nodes "+
		"that `shredstore status` shows with an older version: %w", operation, required, max(v, ClusterVersion1), ErrUnavailable)
}

// Build describes the program that a node runs.
type Build struct {
	Release    string         `json:"release"`
	MaxVersion ClusterVersion `json:"max_version"`
	// KeyWiping is as in client.NodeStatus.
	KeyWiping string `json:"key_wiping,omitempty"`
}

// GetBuild describes this program.
func GetBuild() Build { return Build{Release: Release, MaxVersion: MaxClusterVersion} }

// Supports reports whether the build can be part of a cluster at version.
func (b Build) Supports(version ClusterVersion) bool {
	return b.MaxVersion >= version
}
