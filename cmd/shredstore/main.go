// Shredstore is an S3-compatible replicated store in which erasing a user makes
// every copy of the user's data unreadable and yields a signed receipt.
package main

import (
	"os"

	"github.com/harbornote/shredstore/internal/cli/console"
)

func main() {
	os.Exit(console.Main(newRootCommand()))
}
