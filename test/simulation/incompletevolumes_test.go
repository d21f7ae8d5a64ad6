package simulation

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestVolumeIsPossiblyIncompleteOnlyWhileItLacksAChunk(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		testutil.RequireValue(c.admin.UpdatePolicy(c.t.Context(), map[string]int64{"repair_delay_seconds": 1}))
		putPhoto := func(name string) {
			testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), affectedUserID, name, make([]byte, photoBytes)))
		}
		for index := range 30 { // Every open volume gets a chunk.
			putPhoto(fmt.Sprint(index))
		}
		time.Sleep(time.Second)
		nodes := c.listMachines(wire.RoleStorage)
		nodes[2].kill()
		putPhoto("lost")
		for _, m := range nodes[:2] {
			m.kill()
			testutil.RequireNoError(c.t, os.RemoveAll(filepath.Join(m.config.DataDirectory, "blobs")))
		}
		forEach(nodes, (*machine).start)
		time.Sleep(50 * time.Second)
		c.waitUntil("only the volume of the lost photo is possibly incomplete", func() error {
			status, err := c.admin.GetStatus(c.t.Context())
			if err == nil && (status.Volumes.Incomplete != 1 || status.Volumes.Lost != 0) {
				return fmt.Errorf("volumes = %+v", status.Volumes)
			}
			return err
		})
		c.deleteNote(affectedUserID, "lost")
		c.waitForVerdict(client.VerdictHealthy)
	})
}
