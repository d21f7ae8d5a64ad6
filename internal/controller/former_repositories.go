package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
)

const (
	formerRepositoryProbeInterval = time.Minute
	// formerRepositoryProbeTimeout exceeds the time for which the S3 client retries an error.
	formerRepositoryProbeTimeout = 45 * time.Second
	// maxFormerRepositoryCount bounds the replicated list. The oldest entry is dropped beyond it.
	maxFormerRepositoryCount = 64
)

// formerRepository is a location to which backups no longer go. Nothing prunes it.
type formerRepository struct {
	Location string `json:"location"`
	// IsForgotten means that an administrator has ended the reports about it.
	IsForgotten bool `json:"forgotten,omitempty"`
}

// formerRepositories is oldest first. Snapshots share it, so it is replaced and never modified.
type formerRepositories []formerRepository

// withEntry returns the list with entry last, instead of any other for its location.
func (f formerRepositories) withEntry(entry formerRepository) formerRepositories {
	next := slices.DeleteFunc(slices.Clone(f), func(other formerRepository) bool { return other.Location == entry.Location })
	return append(next[max(0, len(next)+1-maxFormerRepositoryCount):], entry)
}

// listReported returns the locations to report, given the cluster's initial and current ones. The initial
// location needs no entry, so it is also reported after a move that left no record, or a key service recovery.
func (f formerRepositories) listReported(initial, current string) (locations []string) {
	if !slices.ContainsFunc(f, func(entry formerRepository) bool { return entry.Location == initial }) {
		f = append(formerRepositories{{Location: initial}}, f...)
	}
	for _, entry := range f {
		if entry.Location != "" && entry.Location != current && !entry.IsForgotten {
			locations = append(locations, entry.Location)
		}
	}
	return locations
}

// formerRepositoryProbe holds the measurements of one location.
type formerRepositoryProbe struct {
	// isRunning stays set while a hung filesystem blocks a probe.
	isRunning atomic.Bool
	latest    atomic.Pointer[adminapi.FormerRepository]
	// startedAt and policy are those of the last probe. Only probeFormerRepositories uses them.
	startedAt time.Time
	policy    adminapi.Policy
}

// formerRepositoryProbes maps each location to its *formerRepositoryProbe.
type formerRepositoryProbes struct{ byLocation sync.Map }

func (p *formerRepositoryProbes) getProbe(location string) *formerRepositoryProbe {
	probe, _ := p.byLocation.LoadOrStore(location, &formerRepositoryProbe{})
	return probe.(*formerRepositoryProbe)
}

func (l *leader) listFormerLocations() (locations []string, policy adminapi.Policy) {
	var recorded formerRepositories
	l.machine.read(func() { policy, recorded = l.machine.policy, l.machine.formerRepositories })
	return recorded.listReported(l.config.Settings.BackupRepository, l.getRepositoryLocation(policy)), policy
}

// probeFormerRepositories starts the probes that are due, and waits for none.
func (l *leader) probeFormerRepositories(ctx context.Context) error {
	locations, policy := l.listFormerLocations()
	for _, location := range locations {
		probe := l.formerProbes.getProbe(location)
		isDue := time.Since(probe.startedAt) > formerRepositoryProbeInterval || probe.policy != policy
		if !isDue {
			continue
		}
		if probe.isRunning.Swap(true) {
			if time.Since(probe.startedAt) > formerRepositoryProbeInterval {
				probe.latest.Store(&adminapi.FormerRepository{Location: location, Error: "the repository does not answer"})
			}
			continue
		}
		probe.startedAt, probe.policy = time.Now(), policy
		go func() {
			defer probe.isRunning.Store(false)
			ctx, cancel := context.WithTimeout(ctx, formerRepositoryProbeTimeout)
			defer cancel()
			probe.latest.Store(new(backup.InspectFormerRepository(ctx, location, l.config.Settings, policy, l.clock.Now())))
		}()
	}
	return nil
}

// describeFormerRepositories returns those that were last seen with backups, or could not be listed.
func (l *leader) describeFormerRepositories() (described []adminapi.FormerRepository) {
	locations, _ := l.listFormerLocations()
	for _, location := range locations {
		if latest := l.formerProbes.getProbe(location).latest.Load(); latest != nil && (latest.BackupCount > 0 || latest.Error != "") {
			described = append(described, *latest)
		}
	}
	return described
}

// countUnprunedRepositories counts the former repositories that hold, or may hold, a backup beyond the retention.
func (l *leader) countUnprunedRepositories() (count int) {
	for _, former := range l.describeFormerRepositories() {
		if former.ExpiredBackupCount > 0 || former.Error != "" {
			count++
		}
	}
	return count
}

// forgetRepository ends the reports about a former repository. It deletes nothing.
func (l *leader) forgetRepository(ctx context.Context, location string) error {
	if err := l.getClusterVersion().Require(wire.ClusterVersion5, "forgetting a repository"); err != nil {
		return err
	}
	var isRecorded bool
	l.machine.read(func() {
		isRecorded = slices.ContainsFunc(l.machine.formerRepositories, func(entry formerRepository) bool { return entry.Location == location })
	})
	if isFormer := isRecorded || location == l.config.Settings.BackupRepository; !isFormer || location == l.getRepositoryLocation(l.getPolicy()) {
		return fmt.Errorf("location %.200q is not a former repository; `shredstore status` lists them: %w", location, wire.ErrInvalid)
	}
	_, err := l.propose(ctx, command{FormerRepository: &formerRepository{Location: location, IsForgotten: true}})
	return err
}

// applyRepositoryChange needs m.mutex.
func (m *machine) applyRepositoryChange(c *command) error {
	if c.SetRepository != "" {
		if err := m.jobs.ForgetRepository(); err != nil {
			return err
		}
		m.policy.BackupRepository = c.SetRepository
	}
	if c.FormerRepository != nil {
		m.formerRepositories = m.formerRepositories.withEntry(*c.FormerRepository)
	}
	return nil
}
