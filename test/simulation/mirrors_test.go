package simulation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// Users are created until all key nodes lose their disks, while the key leader and mirrors lose power in turn.
func TestUsersOfARepositoryOutageSurviveTheLossOfKeyDirectories(t *testing.T) {
	simulate(t, layout{storageNodeCount: 5}, func(c *cluster) {
		c.requireProgress()
		c.load.StopLoad()
		c.waitForRepair()
		repository, keyNodes := filepath.Join(c.directory, repositoryDirectory), c.listMachines(wire.RoleKey)
		testutil.RequireNoError(c.t, os.Rename(repository, repository+".unmounted"))
		var userIDs []string
		createUser := func() {
			userIDs = append(userIDs, fmt.Sprintf("outage-%d", len(userIDs)))
			testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userIDs[len(userIDs)-1]))
		}
		for range 4 {
			leader, _ := c.findLeaders()
			failed := []*machine{leader, c.shuffleMachines(wire.RoleStorage)[0]}[c.random.IntN(2)]
			createUser()
			failed.losePower()
			createUser()
			failed.start()
			c.waitForRepair()
		}
		createUser()
		forEach(keyNodes, (*machine).wipeDataDirectory)
		testutil.RequireNoError(c.t, os.Rename(repository+".unmounted", repository))
		for _, m := range keyNodes {
			c.recoverKeyNode(m)
		}
		forEach(keyNodes, (*machine).start)
		c.waitForRepair()
		for _, userID := range userIDs {
			testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), userID, "note", nil))
		}
	})
}

// The storage nodes are stopped during the first recovery, so only the recovered key service can read their mirrors.
func TestRecoveryFromAnOutdatedRepositoryLosesNoUser(t *testing.T) {
	simulate(t, layout{storageNodeCount: 5}, func(c *cluster) {
		c.requireProgress()
		c.recoverFromOutdatedRepository(func() {
			testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "latest"))
			testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), "latest", "note", []byte("note")))
		})
		c.sleepUpTo(time.Minute)
		forEach(c.listMachines(wire.RoleStorage), (*machine).start)
		c.waitForLogLine("the last recovery read an outdated archive")
		c.recoverFromMirrors()
		c.waitUntil("the latest user's object is readable", func() error {
			_, err := c.newS3Client(0).Get(c.t.Context(), "latest", "note")
			return err
		})
	})
}

func TestRecoveryWithStoppedStorageNodesNeedsNoFurtherStep(t *testing.T) {
	simulate(t, layout{storageNodeCount: 5}, func(c *cluster) {
		c.requireProgress()
		keyNodes := c.listMachines(wire.RoleKey)
		c.isolate(c.listMachines(wire.RoleGateway)...)
		time.Sleep(2 * time.Second) // A recovery may lose the changes of the last 0.5 s.
		forEach(c.listMachines(wire.RoleStorage), (*machine).losePower)
		forEach(keyNodes, (*machine).wipeDataDirectory)
		for _, m := range keyNodes {
			c.recoverKeyNode(m)
		}
		c.endFaults()
		c.waitForRepair()
		c.requireProgress()
	})
}

func TestRestartWithLaggingMirrorsAndNoRepositoryKeepsSignUps(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		time.Sleep(10 * time.Second)
		forEach(c.listMachines(wire.RoleStorage), (*machine).kill)
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "marek"))
		forEach(c.machines, (*machine).kill)
		repository := filepath.Join(c.directory, repositoryDirectory)
		testutil.RequireNoError(c.t, errors.Join(os.Rename(repository, repository+".unmounted"), os.Mkdir(repository, 0o700)))
		forEach(c.machines, (*machine).start)
		time.Sleep(30 * time.Second)
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "olga"))
		testutil.RequireNoError(c.t, errors.Join(os.RemoveAll(repository), os.Rename(repository+".unmounted", repository)))
		c.waitForRepair()
	})
}
