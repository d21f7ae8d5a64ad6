package keyservice

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// Both recoveries read the same archive, which names no mirror. Only the seal stores tell them apart.
func TestEmptyDiskAtAnotherAddressAnswersOnlyForAClusterThatHadNoMirrors(t *testing.T) {
	for _, hadMirrors := range []bool{false, true} {
		t.Run(fmt.Sprint("hadMirrors=", hadMirrors), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startUnmirroredCluster(t)
				directory := c.settings.BackupRepository
				c.stopNodes(c.nodes...)
				copyDirectory(t, directory, directory+".old")
				if c.addMirrors(3); hadMirrors {
					c.startNodes(c.nodes...)
					c.waitForMirrors()
					time.Sleep(time.Second)
				}
				c.loseKeyDirectories()
				stopMirrors(c.mirrors...)
				testutil.RequireNoError(t, os.RemoveAll(directory))
				testutil.RequireNoError(t, os.Rename(directory+".old", directory))
				testutil.RequireValue(c.recoverAll(RecoveryConfig{}))
				comparison := &c.startLeaderTerm().mirrorComparison
				for _, stopped := range c.mirrors {
					request := &keyapi.EnrollRequest{}
					request.Node.Name = stopped.name
					comparison.observeUnenrolledNode(c.ctx, request)
				}
				time.Sleep(comparisonTimeout)
				if err := comparison.checkCredentialsTrusted(); (err != nil) != hadMirrors {
					t.Errorf("checkCredentialsTrusted = %v, expected an error exactly if the cluster had mirrors", err)
				}
			})
		})
	}
}
