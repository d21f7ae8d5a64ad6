package harness

import "os"

// HasMountNamespace reports whether MainWithMounts has given the process a private
// mount namespace.
func HasMountNamespace() bool { return os.Getenv(namespaceVariable) != "" }
