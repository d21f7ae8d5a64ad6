// Shredstore is an S3-compatible replicated store in which erasing a user makes
// every copy of the user's data unreadable and yields a signed receipt.
package main

import (
	"os"
	"runtime"

	"github.com/harbornote/shredstore/internal/cli/console"
)

// At Go's default rate, the stack traces of the heap profile take 0.6% of a busy node's CPU time.
const defaultProfileRateBytes, profileRateBytes = 512 << 10, 4 << 20

func main() {
	if runtime.MemProfileRate == defaultProfileRateBytes { // GODEBUG=memprofilerate may have set another.
		runtime.MemProfileRate = profileRateBytes
	}
	os.Exit(console.Main(newRootCommand()))
}
