//go:build goexperiment.runtimesecret && linux && (amd64 || arm64)

package keymem

import "runtime/secret"

const wipingActive = true

// Protect runs operation, then erases the registers and stack that it used. Its
// heap allocations are erased by the first collection after they become
// unreachable; see Collect. Each allocation takes a process-wide lock, so hot
// paths must not allocate in operation. A nested call costs nothing.
func Protect(operation func()) {
	if secret.Enabled() {
		operation()
		return
	}
	secret.Do(operation)
}
