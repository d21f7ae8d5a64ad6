// Package devcluster lays out and supervises a cluster whose nodes are
// processes on one machine.
package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/node"
)

// Addresses are the host:port pairs of one node.
type Addresses struct {
	// Listen accepts other nodes, which dial Advertise if it is set.
	Listen, Advertise string
	Metrics           string
	// S3 is used by gateways only.
	S3 string
}

// Options describe a local cluster. A zero count means the count of the
// existing cluster in Directory, or else the default.
type Options struct {
	Directory string
	// AllowsUnwipedKeys is for an Executable that was built without runtimesecret.
	AllowsUnwipedKeys bool
	// SealDirectory defaults to a subdirectory of the user's state directory.
	SealDirectory string
	// BackupRepository defaults to a subdirectory of Directory.
	BackupRepository string
	// ContinuousBackupSeconds is the first value of that policy in a new cluster.
	ContinuousBackupSeconds int64
	// Executable is the path of the shredstore binary.
	Executable string

	KeyNodeCount, StorageNodeCount, GatewayCount, PartitionCount int
	// DiskCount is the number of blob directories of each storage node.
	DiskCount int
	// HTTPS makes gateways serve TLS with a self-signed certificate.
	HTTPS bool
	// GetAddresses assigns the addresses of the node of role with a zero-based index.
	GetAddresses func(layout *Layout, role wire.Role, index int) Addresses
	// ExtraArguments are appended to the command of each node of a role.
	ExtraArguments map[wire.Role][]string
}

// Default node counts.
const (
	DefaultKeyNodeCount     = 5
	DefaultStorageNodeCount = 3
	DefaultGatewayCount     = 2

	zoneCount = 3
)

// NodeSpec is one node's entry in cluster.json.
type NodeSpec struct {
	Name            string   `json:"name"`
	Role            string   `json:"role"`
	PID             int      `json:"pid"`
	DataDirectory   string   `json:"data_dir"`
	SealDirectory   string   `json:"seal_dir"`
	BlobDirectories []string `json:"blob_dirs,omitempty"`
	Command         []string `json:"command"`
	LogFile         string   `json:"log_file"`
	MetricsURL      string   `json:"metrics_url"`
	S3URL           string   `json:"s3_url,omitempty"`
}

// Layout is a cluster directory that is ready for its nodes to start. Its
// Options have every default filled in.
type Layout struct {
	Options
	AccessKey wire.AccessKey
}

// Prepare creates the cluster in options.Directory, or resumes the one there.
func Prepare(options Options) (*Layout, error) {
	layout := &Layout{Options: options}
	var err error
	if layout.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	layout.BackupRepository = cmp.Or(options.BackupRepository, filepath.Join(layout.Directory, "backups"))
	if options.DiskCount < 0 || options.DiskCount > maxDiskCount {
		return nil, fmt.Errorf("disk count %d is not between 1 and %d: %w", options.DiskCount, maxDiskCount, wire.ErrInvalid)
	}
	tokens, err := layout.loadTokens()
	if err != nil {
		return nil, err
	}
	if err := layout.resolveSealDirectory(tokens[wire.RoleKey].Settings.ClusterID); err != nil {
		return nil, err
	}
	if err := node.WritePrivateFile(layout.getAccessKeyFile(), node.FormatAccessKey(layout.AccessKey.ID, layout.AccessKey.Secret, node.DefaultRegion)); err != nil {
		return nil, err
	}
	if err := tokens.WriteFiles(layout.getTokenDirectory()); err != nil {
		return nil, err
	}
	if layout.HTTPS {
		return layout, layout.writeGatewayCertificate()
	}
	return layout, nil
}

// loadTokens fills in the counts and the access key, and returns tokens that carry the current
// addresses and paths, which change when the directory is moved.
func (l *Layout) loadTokens() (node.Tokens, error) {
	keyToken, err := node.ReadTokenFile(node.GetTokenPath(l.getTokenDirectory(), wire.RoleKey))
	isNew := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isNew {
		return nil, err
	}
	existing := keyToken.Settings
	l.KeyNodeCount = cmp.Or(l.KeyNodeCount, len(existing.KeyNodes), DefaultKeyNodeCount)
	l.StorageNodeCount = cmp.Or(l.StorageNodeCount, existing.InitialStorageNodes, DefaultStorageNodeCount)
	if l.GatewayCount = cmp.Or(l.GatewayCount, DefaultGatewayCount); l.GatewayCount < 0 {
		return nil, fmt.Errorf("gateway count %d is negative: %w", l.GatewayCount, wire.ErrInvalid)
	}
	settings := wire.ClusterSettings{
		ClusterID: existing.ClusterID, InitialVersion: existing.InitialVersion,
		Region: node.DefaultRegion, PartitionCount: cmp.Or(l.PartitionCount, existing.PartitionCount), InitialRecordNodes: existing.InitialRecordNodes,
		InitialStorageNodes: l.StorageNodeCount, BackupRepository: l.BackupRepository, ContinuousBackupSeconds: existing.ContinuousBackupSeconds,
	}
	node.ChoosePartitions(&settings)
	l.PartitionCount = settings.PartitionCount
	for index := range l.KeyNodeCount {
		settings.KeyNodes = append(settings.KeyNodes, wire.NamedAddress{
			Name: formatNodeName(wire.RoleKey, index), Address: l.GetPeerAddress(wire.RoleKey, index),
		})
	}
	if isNew {
		settings.ContinuousBackupSeconds = l.ContinuousBackupSeconds
		l.AccessKey = wire.GenerateAccessKey(wire.AllPermissions)
		return node.CreateCluster(settings, wire.AccessKey{}, time.Time{})
	}
	if l.KeyNodeCount != len(existing.KeyNodes) || l.StorageNodeCount != existing.InitialStorageNodes ||
		l.PartitionCount != existing.PartitionCount {
		return nil, fmt.Errorf("the cluster in %s has %d key nodes, %d storage nodes and %d partitions, which cannot change: %w",
			l.Directory, len(existing.KeyNodes), existing.InitialStorageNodes, existing.PartitionCount, wire.ErrInvalid)
	}
	return l.reloadTokens(keyToken, settings)
}

func (l *Layout) reloadTokens(keyToken pki.Token, settings wire.ClusterSettings) (_ node.Tokens, err error) {
	if l.AccessKey = keyToken.InitialAccessKey; !keyToken.IsLegacy {
		if l.AccessKey, err = node.ReadAccessKeyFile(l.getAccessKeyFile()); err != nil {
			return nil, err
		}
	}
	tokens := node.Tokens{}
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage, wire.RoleGateway} {
		token, err := node.ReadTokenFile(node.GetTokenPath(l.getTokenDirectory(), role))
		if err != nil {
			return nil, err
		}
		token.Settings = settings
		tokens[role] = token
	}
	return tokens, nil
}

func (l *Layout) getAccessKeyFile() string {
	return filepath.Join(l.getTokenDirectory(), node.AdminFileName)
}

// resolveSealDirectory records the seal directory, so that a later start finds
// it without being told.
func (l *Layout) resolveSealDirectory(clusterID wire.ClusterID) error {
	recordPath := l.getSealRecordPath()
	recorded, err := os.ReadFile(recordPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if l.SealDirectory = cmp.Or(l.SealDirectory, string(recorded)); l.SealDirectory == "" {
		stateDirectory := os.Getenv("XDG_STATE_HOME")
		if stateDirectory == "" {
			home, err := os.UserHomeDir()
			if err != nil {
				return fmt.Errorf("choose a seal directory: %w", err)
			}
			stateDirectory = filepath.Join(home, ".local", "state")
		}
		l.SealDirectory = filepath.Join(stateDirectory, "shredstore", "seal", clusterID.String())
	}
	if l.SealDirectory, err = filepath.Abs(l.SealDirectory); err != nil {
		return err
	}
	if err := seal.CheckDirectory(l.SealDirectory, l.Directory, l.BackupRepository); err != nil {
		return err
	}
	if len(recorded) > 0 {
		return nil
	}
	return node.WritePrivateFile(recordPath, []byte(l.SealDirectory))
}

func (l *Layout) getSealRecordPath() string { return filepath.Join(l.Directory, "seal-dir") }

func (l *Layout) getTokenDirectory() string { return filepath.Join(l.Directory, "tokens") }

// TrustFile returns the path of the file that verifies the cluster's receipts.
func (l *Layout) TrustFile() string { return filepath.Join(l.Directory, "trust.json") }

// GetPeerAddress returns the address at which other nodes reach the node of role with a zero-based index.
func (l *Layout) GetPeerAddress(role wire.Role, index int) string {
	addresses := l.GetAddresses(l, role, index)
	return cmp.Or(addresses.Advertise, addresses.Listen)
}

func formatNodeName(role wire.Role, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

// ListNodes returns the key nodes, storage nodes and gateways, in that order.
func (l *Layout) ListNodes() []NodeSpec {
	var nodes []NodeSpec
	appendNodes := func(role wire.Role, count int) {
		for index := range count {
			nodes = append(nodes, l.DescribeNode(role, index))
		}
	}
	appendNodes(wire.RoleKey, l.KeyNodeCount)
	appendNodes(wire.RoleStorage, l.StorageNodeCount)
	appendNodes(wire.RoleGateway, l.GatewayCount)
	return nodes
}

// DescribeNode returns the node of role with a zero-based index. An index past
// the role's count describes a node that can join later.
func (l *Layout) DescribeNode(role wire.Role, index int) NodeSpec {
	name, addresses := formatNodeName(role, index), l.GetAddresses(l, role, index)
	spec := NodeSpec{
		Name: name, Role: role.String(), MetricsURL: "http://" + addresses.Metrics,
		DataDirectory: filepath.Join(l.Directory, name), LogFile: filepath.Join(l.Directory, "logs", name+".log"),
	}
	spec.Command = []string{
		l.Executable, "serve", "--role", spec.Role, "--name", name, "--zone", fmt.Sprintf("zone-%d", index%zoneCount+1),
		"--token-file", node.GetTokenPath(l.getTokenDirectory(), role),
		"--listen", addresses.Listen, "--metrics-listen", addresses.Metrics, "--cpus", strconv.Itoa(l.getCPUShare(role, runtime.GOMAXPROCS(0))),
	}
	if addresses.Advertise != "" {
		spec.Command = append(spec.Command, "--advertise", addresses.Advertise)
	}
	switch role {
	case wire.RoleKey:
		spec.SealDirectory = filepath.Join(l.SealDirectory, name)
		spec.Command = append(spec.Command, "--data-dir", spec.DataDirectory, "--seal-store", "file", "--seal-dir", spec.SealDirectory,
			"--dev-access-key-file", l.getAccessKeyFile())
		if isVolatile, _ := seal.IsVolatile(l.Directory); isVolatile { // A reboot loses such a cluster in any case.
			spec.Command = append(spec.Command, "--allow-volatile-seal-dir")
		}
	case wire.RoleStorage:
		spec.Command = append(spec.Command, "--data-dir", spec.DataDirectory, "--host", name)
		l.addBlobDirectories(&spec)
	default:
		spec.S3URL = "http://" + addresses.S3
		spec.Command = append(spec.Command, "--s3-listen", addresses.S3)
		if l.HTTPS {
			spec.S3URL = "https://" + addresses.S3
			spec.Command = append(spec.Command, "--tls-cert", l.CertificateFile(), "--tls-key", l.getPrivateKeyFile())
		}
	}
	if role != wire.RoleStorage && keymem.IsSwappable() {
		spec.Command = append(spec.Command, "--allow-swap")
	}
	if role != wire.RoleStorage && l.AllowsUnwipedKeys {
		spec.Command = append(spec.Command, "--allow-unwiped-keys")
	}
	spec.Command = append(spec.Command, l.ExtraArguments[role]...)
	return spec
}

// getCPUShare returns how many of coreCount cores one node of role may use. A process that
// assumes the whole machine wakes idle threads that take CPU from the others
// (journal/write-path.md). The shares overlap, since roles peak at different times.
func (l *Layout) getCPUShare(role wire.Role, coreCount int) int {
	const minShare = 2
	switch role {
	case wire.RoleGateway: // Gateways limit the rate, so their share is rounded up (journal/rounds.md).
		return max((coreCount*5/8+l.GatewayCount-1)/l.GatewayCount, minShare)
	case wire.RoleStorage:
		return max(coreCount*3/8/l.StorageNodeCount, minShare)
	default: // only the leader is busy
		return max(coreCount/4, minShare)
	}
}
