//go:build !(goexperiment.runtimesecret && linux && (amd64 || arm64))

package keymem

const wipingActive = false

// Protect runs operation. This build lacks runtime/secret, so temporary copies
// of keys stay in memory until it is reused.
func Protect(operation func()) { operation() }
