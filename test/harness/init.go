package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
)

// GetTokenDirectory returns the directory with the tokens and admin.env.
func (c *Cluster) GetTokenDirectory() string { return filepath.Join(c.Directory, "tokens") }

// StartFromInit starts a cluster from New with the files that the `init` of executable
// writes. It returns the key in admin.env, and gives Client a key with every permission.
func (c *Cluster) StartFromInit(executable string) (adminKey wire.AccessKey) {
	c.t.Helper()
	var keyNodes []string
	for index, keyNode := range c.ListNodes(wire.RoleKey) {
		keyNodes = append(keyNodes, keyNode.Name+"="+c.GetPeerAddress(wire.RoleKey, index))
		if flag := slices.Index(keyNode.Command, "--dev-access-key-file"); flag >= 0 {
			keyNode.Command = slices.Delete(keyNode.Command, flag, flag+2)
		}
	}
	RequireNoError(c.t, os.RemoveAll(c.GetTokenDirectory()))
	if output, err := exec.Command(executable, "init", "--dir", c.GetTokenDirectory(), "--key-nodes", strings.Join(keyNodes, ","),
		"--storage-nodes", strconv.Itoa(c.StorageNodeCount), "--partitions", strconv.Itoa(c.PartitionCount),
		"--backup-repository", c.BackupRepository).CombinedOutput(); err != nil {
		c.t.Fatalf("%s init: %v\n%s", executable, err, output)
	}
	adminKey, err := node.ReadAccessKeyFile(filepath.Join(c.GetTokenDirectory(), node.AdminFileName))
	RequireNoError(c.t, err)
	c.SetAccessKey(adminKey.ID, adminKey.Secret)
	c.StartNodes(c.ListNodes(wire.AllRoles)...)
	permissions := []string{"read", "write", "erase", "audit", "admin"}
	// Release 0.2.0 has no holds.
	if c.NewCommand(executable, "hold", "list", "--help").Run() == nil {
		permissions = append(permissions, "hold")
	}
	key, err := c.Client.CreateAccessKey(c.t.Context(), client.CreateAccessKeyRequest{Permissions: permissions, DailyErasureQuota: new(uint64)})
	RequireNoError(c.t, err)
	c.SetAccessKey(key.ID, key.Secret)
	RequireNoError(c.t, c.WriteClientFiles(c.t.Context()))
	return adminKey
}

// SetAccessKey makes Client, and the clients and commands created later, use another key.
func (c *Cluster) SetAccessKey(id, secret string) {
	c.t.Helper()
	c.Client.Close()
	c.AccessKey = wire.AccessKey{ID: id, Secret: secret}
	var err error
	c.Client, err = c.NewClient()
	RequireNoError(c.t, err)
}

// GetFlag returns the value of a flag in the node's command.
func (n *Node) GetFlag(name string) string { return n.Command[slices.Index(n.Command, name)+1] }

// SetFlag changes the value of a flag in the node's command.
func (n *Node) SetFlag(name, value string) { n.Command[slices.Index(n.Command, name)+1] = value }

// StartOnCopiedRepository starts the stopped key nodes, and confirms the copy that has replaced their repository.
func (c *Cluster) StartOnCopiedRepository() {
	c.t.Helper()
	keyNodes := c.ListNodes(wire.RoleKey)
	c.StartNodes(keyNodes...)
	c.RunCLI("key-service", "confirm-archive", "--yes", "--token-file", keyNodes[0].GetFlag("--token-file"))
}
