package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/offline"
)

// Recovery holds every key that a set of sources yields.
type Recovery struct {
	Roots []keymem.Key

	inventory *inventory
	findings  *offline.Findings
	// storeKeys holds the keys of each seal store.
	storeKeys         [][]seal.KeyInfo
	hasDamagedKeyFile bool
	clusters          []recoveredCluster
}

type recoveredCluster struct {
	keytree.Recovered
	coverage
	// hasLiveUser means that a subject without a tombstone is in UserKeys.
	hasLiveUser bool
}

// RecoverKeys opens every share that it can, recombines every root that it can,
// and unwraps to a fixed point. The caller must destroy the result.
func RecoverKeys(ctx context.Context, sources Sources) (*Recovery, error) {
	files, err := newInventory(sources)
	if err != nil {
		return nil, err
	}
	var stores sealStores
	defer stores.closeAll()
	for _, path := range sources.TPMPaths {
		if err := stores.addStore(seal.OpenTPMReadOnly(path)); err != nil {
			return nil, err
		}
	}
	findings := offline.NewFindings()
	err = files.visitFiles(ctx, "Reading keys", func(path string) error {
		return errors.Join(stores.addFile(path), findings.AddFile(path))
	})
	if err != nil {
		return nil, err
	}
	files.damagedFiles = append(files.damagedFiles, findings.ListDamagedLogs()...)
	recovery := &Recovery{inventory: files, findings: findings, hasDamagedKeyFile: slices.ContainsFunc(files.damagedFiles, offline.IsIrreplaceable)}
	for _, store := range stores {
		recovery.storeKeys = append(recovery.storeKeys, store.ListKeys())
	}
	attemptsByCluster := map[wire.ClusterID][]epochAttempt{}
	rootsByCluster := map[wire.ClusterID][]keymem.Key{}
	for _, epoch := range findings.Epochs {
		cluster := epoch.Root.Cluster
		root, attempt := stores.openRoot(epoch)
		attemptsByCluster[cluster] = append(attemptsByCluster[cluster], attempt)
		if attempt.isRecovered {
			recovery.Roots = append(recovery.Roots, root)
			rootsByCluster[cluster] = append(rootsByCluster[cluster], root)
		}
	}
	files.reportProgress("Unwrapping keys under %d roots", len(recovery.Roots))
	for cluster, roots := range rootsByCluster {
		recovery.unwrapCluster(cluster, roots, attemptsByCluster[cluster])
	}
	return recovery, nil
}

func (r *Recovery) unwrapCluster(id wire.ClusterID, roots []keymem.Key, attempts []epochAttempt) {
	cluster := recoveredCluster{Recovered: r.findings.Pool.Recover(id, roots), coverage: assessCoverage(attempts)}
	for subject := range cluster.UserKeys {
		if r.findings.Erasures[subject] == nil {
			cluster.hasLiveUser = true
			break
		}
	}
	r.clusters = append(r.clusters, cluster)
}

// Destroy wipes every key.
func (r *Recovery) Destroy() {
	for _, root := range r.Roots {
		root.Destroy()
	}
	for _, cluster := range r.clusters {
		cluster.Destroy()
	}
}

// Evidence is what a Recovery holds about one user ID.
type Evidence struct {
	// Keys belong to the Recovery.
	Keys []keymem.Key

	// cluster is nil unless a wrapped key was found, and erasure unless a tombstone was.
	cluster *recoveredCluster
	erasure *offline.Erasure
}

// FindUser looks for userID under every recovered subject key.
func (r *Recovery) FindUser(userID string) Evidence {
	var evidence Evidence
	for index, cluster := range r.clusters {
		for _, subjectKey := range cluster.SubjectKeys {
			subject, _ := keymem.SubjectKey{Key: subjectKey}.DeriveSubject(userID)
			if r.findings.Pool.HasWrappedKey(subject) {
				evidence.Keys = append(evidence.Keys, cluster.UserKeys[subject]...)
				evidence.cluster, evidence.erasure = &r.clusters[index], r.findings.Erasures[subject]
			}
		}
	}
	return evidence
}

type sealStores []*seal.Store

func (s *sealStores) addStore(store *seal.Store, err error) error {
	if err != nil {
		return err
	}
	// A file of the same size that is no seal store has no valid slot.
	if _, hasIdentity := store.Identity(); store.HasDamagedSlot() && (hasIdentity || len(store.ListKeys()) > 0) {
		err = fmt.Errorf("a slot of a seal store fails its checksum: %w", wire.ErrCorrupt)
	}
	if len(store.ListKeys()) == 0 {
		return errors.Join(err, store.Close())
	}
	*s = append(*s, store)
	return err
}

// addFile recognizes a seal store by its size and checksums, whatever its name.
func (s *sealStores) addFile(path string) error {
	if info, err := os.Stat(path); err != nil || info.Size() != seal.FileBytes {
		return err
	}
	return s.addStore(seal.OpenFileCopy(path))
}

func (s *sealStores) closeAll() {
	for _, store := range *s {
		store.Close()
	}
}

func (s *sealStores) openRoot(epoch offline.Epoch) (keymem.Key, epochAttempt) {
	attempt := epochAttempt{Epoch: epoch}
	var shares []seal.Share
	for _, store := range *s {
		if share, err := store.OpenShare(epoch.Root); err == nil {
			shares, attempt.openedMembers = append(shares, share), append(attempt.openedMembers, share.Member)
		}
	}
	defer seal.DestroyShares(shares)
	root, err := epoch.Root.Combine(shares)
	attempt.isRecovered = err == nil
	return root, attempt
}
