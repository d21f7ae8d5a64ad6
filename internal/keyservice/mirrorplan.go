package keyservice

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/mirrors"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	mirrorChoiceInterval = time.Second
	mirrorSpreadInterval = 10 * time.Second
	// mirrorFailureTimeout lets a storage node restart. While creations are refused, getUrgentFailureTimeout replaces it.
	mirrorFailureTimeout = time.Minute
	baseBytesPerUser     = 100
	// mirrorRetryTimeout is how long a failed node is not chosen again.
	mirrorRetryTimeout = 10 * time.Minute
	// minRequiredDuration keeps a repository that fails repeatedly from starting a generation each time.
	minRequiredDuration = 10 * time.Second
	// maxFormerMirrorCount bounds the state if former mirrors never return.
	maxFormerMirrorCount = 16
	formerMirrorInterval = 5 * time.Second
)

// mirrorPlanner keeps state.MirrorRecord current.
type mirrorPlanner struct {
	*mirrorSet
	chosenAt, spreadAt, requiredAt, cleanedAt, loggedAt time.Time
	// lagStartedAt is when LagGeneration was last set, and lagEndsAt the earliest time to clear it.
	lagStartedAt, lagEndsAt time.Time
	failedAt                map[wire.NodeID]time.Time
	// cleanups receives the result of each attempt to empty former mirrors, of which one runs at a time.
	cleanups   chan []wire.NodeID
	isCleaning bool
}

func (p *mirrorPlanner) run() {
	p.requiredAt, p.failedAt, p.cleanups = time.Now(), map[wire.NodeID]time.Time{}, make(chan []wire.NodeID, 1)
	p.repeatStep(func(view *state.View) {
		// A later generation would hide from a recovery that a rolled-back history lacks users.
		if !p.term.logic.IsServing() {
			return
		}
		record, isVerified := &view.Archive.Mirrors, p.term.mirrorComparison.isHistoryVerified()
		plan := state.MirrorPlan{IsRequired: p.areMirrorsRequired(view), IsUnverified: !isVerified, FormerNodes: p.cleanFormerNodes(view)}
		// A former mirror that is being emptied must not be chosen again meanwhile.
		if plan.Nodes = record.Nodes; !p.isCleaning && (len(plan.Nodes) == 0 || time.Since(p.chosenAt) >= mirrorChoiceInterval) {
			p.chooseNodes(&plan)
		}
		generation := max(record.Generation+1, view.GetFirstMirrorGeneration())
		if isVerified && !p.term.archiver.isFailing() && p.getMirroredSequence(view) >= record.Sequence {
			// After an accepted rollback, the seal stores may have recorded generations that this history lacks.
			generation = max(generation, p.term.getMarkedGeneration()+1)
		}
		p.planLag(&plan, view, generation)
		// The changes that arrive during one mark share the next, so that no mark is overtaken forever.
		needsMark := record.Sequence < p.precedingSequence.Load() && p.awaitedGeneration.Load() <= p.markedGeneration.Load()
		isCurrent := record.Generation >= view.GetFirstMirrorGeneration() && record.SignersHash == view.Archive.SignersHash && !needsMark
		if len(plan.Nodes) == 0 || (isCurrent && reflect.DeepEqual(plan, record.MirrorPlan)) {
			return
		}
		if plan.IsRequired || plan.LagGeneration == generation || (needsMark && plan.MayLag() && time.Since(p.loggedAt) >= time.Second) {
			p.loggedAt = time.Now()
			p.term.Logger.Info("a copy of the key archive lags, so a recovery will need a later mirror generation",
				"generation", generation, "repository_lags", plan.IsRequired, "mirrors_lag", plan.MayLag())
		}
		_, err := p.term.logic.Propose(p.term.ctx, &state.RecordMirrors{MirrorPlan: plan, PreviousGeneration: record.Generation, Generation: generation})
		if p.term.reportProblem(p.term.ctx, "record the key archive's mirrors", err); err == nil {
			if needsMark {
				p.awaitedGeneration.raise(generation)
			}
			sequence := p.term.state.View().Archive.Mirrors.Sequence
			p.demand.requestAtOnce(sequence)
			p.term.archiver.demand.requestAtOnce(sequence)
			p.changed.Broadcast()
		}
	})
}

// areMirrorsRequired keeps them required for a round interval, because each generation costs a TPM one write.
func (p *mirrorPlanner) areMirrorsRequired(view *state.View) bool {
	isAwaited := p.term.logic.GetArchivedSequence() < p.awaitedSequence.Load()
	if !view.Archive.Mirrors.IsRequired {
		p.requiredAt = time.Now()
		return isAwaited || p.hasOutageBeforeMirrors(view)
	}
	return isAwaited || time.Since(p.requiredAt) < getMarkInterval(view) || !p.isRepositoryCurrent(view)
}

func getMarkInterval(view *state.View) time.Duration {
	interval := minRequiredDuration
	for _, member := range view.Members {
		interval = max(interval, seal.RoundInterval(member.Signer.SealStore))
	}
	return interval
}

// planLag sets the permissions to lag in plan, which would start generation.
func (p *mirrorPlanner) planLag(plan *state.MirrorPlan, view *state.View, generation uint64) {
	record := &view.Archive.Mirrors
	// A former mirror lags for good, and names only the mirrors of its time.
	dropsMirror := len(selectFormerNodes(listMirrorNodes(record.MirrorPlan), listMirrorNodes(*plan))) > 0
	if !p.mayMirrorsLag(view) && (!dropsMirror || view.Version < wire.ClusterVersion6) {
		return
	}
	isContinued := record.LagGeneration >= view.GetFirstMirrorGeneration()
	isUncopied := max(p.getFurthestSequence(view), p.copiedSequence.Load()) < p.uncopiedSequence.Load()
	plan.MayAllLag = isUncopied || (isContinued && (record.MayAllLag || dropsMirror))
	if plan.LagGeneration = generation; isContinued && plan.MayAllLag == record.MayAllLag {
		plan.LagGeneration = record.LagGeneration
	}
}

// mayMirrorsLag is false again once the mirrors have caught up. If they lag twice within
// getMarkInterval, it stays true for that long, unless the repository fails.
func (p *mirrorPlanner) mayMirrorsLag(view *state.View) bool {
	record, mirroredSequence := &view.Archive.Mirrors, p.getMirroredSequence(view)
	isLagging := max(mirroredSequence, p.copiedSequence.Load()) < p.laggingSequence.Load()
	if record.MayLag() && record.LagGeneration >= view.GetFirstMirrorGeneration() {
		isMarked := p.markedGeneration.Load() >= record.LagGeneration
		return isLagging || !isMarked || mirroredSequence < record.Sequence || (time.Now().Before(p.lagEndsAt) && !p.term.archiver.isFailing())
	}
	if !isLagging {
		return false
	}
	if interval := getMarkInterval(view); time.Since(p.lagStartedAt) < interval {
		p.lagEndsAt = time.Now().Add(interval)
	}
	p.lagStartedAt = time.Now()
	return true
}

// hasOutageBeforeMirrors reports whether the repository has failed since before the first choice of mirrors, as
// in an upgrade from release 0.5.0. It may then lack users that were acknowledged without any mirror.
// An unverified history is no exception, because only the repository could verify it.
func (p *mirrorPlanner) hasOutageBeforeMirrors(view *state.View) bool {
	record := &view.Archive.Mirrors
	isArchived := max(view.Archive.Sequence, p.term.logic.GetArchivedSequence()) >= record.FirstSequence
	return record.Generation >= view.GetFirstMirrorGeneration() && !isArchived && view.UserCount > 0 && p.term.archiver.isFailing()
}

// isRepositoryCurrent reports whether the repository works, and has all that earlier mirrors were written for.
func (p *mirrorPlanner) isRepositoryCurrent(view *state.View) bool {
	return !p.term.archiver.isFailing() && p.term.logic.GetArchivedSequence() >= view.Archive.Mirrors.Sequence
}

// getUrgentFailureTimeout waits for a mirror for as long as the base of its replacement would take at least.
func getUrgentFailureTimeout(userCount uint64) time.Duration {
	baseDuration := time.Duration(userCount*baseBytesPerUser/baseBytesPerSecond) * time.Second
	return min(max(baseDuration, mirrorWaitTimeout), mirrorFailureTimeout)
}

func (p *mirrorPlanner) chooseNodes(plan *state.MirrorPlan) {
	p.chosenAt = time.Now()
	current, timeout := listMirrorNodes(*plan), mirrorFailureTimeout
	if p.checkAvailability() != nil {
		timeout = getUrgentFailureTimeout(p.term.state.View().UserCount)
	}
	for _, node := range current {
		if writer := p.findWriter(node); writer == nil || writer.getIdleTime() < timeout {
			delete(p.failedAt, node)
		} else {
			p.failedAt[node] = time.Now()
		}
	}
	hasFailed := func(node wire.NodeID) bool { return time.Since(p.failedAt[node]) < mirrorRetryTimeout }
	var chosen []state.Mirror
	nodes := mirrors.ChooseNodes(current, p.term.Storage.ListPartitions(), hasFailed)
	if view := p.term.state.View(); slices.Equal(nodes, current) && time.Since(p.spreadAt) >= mirrorSpreadInterval && p.hasAllCopies(view) {
		nodes, p.spreadAt = mirrors.SpreadNodes(current, p.term.Storage.ListPartitions(), hasFailed, p.listZones()), time.Now()
	}
	for _, node := range nodes {
		if peer, isKnown := p.term.Endpoint.GetPeer(node); isKnown {
			chosen = append(chosen, state.Mirror{Node: node, Address: peer.Address})
		} else if index := slices.Index(current, node); index >= 0 {
			chosen = append(chosen, plan.Nodes[index])
		} else {
			return
		}
	}
	plan.Nodes = chosen
	plan.FormerNodes = selectFormerNodes(slices.Concat(plan.FormerNodes, current), listMirrorNodes(*plan))
}

// hasAllCopies reports whether the repository and the mirrors are both current, so that nothing depends on one mirror.
func (p *mirrorPlanner) hasAllCopies(view *state.View) bool {
	record := &view.Archive.Mirrors
	return !record.IsRequired && p.isRepositoryCurrent(view) && p.getMirroredSequence(view) >= record.Sequence
}

// listZones returns the zone of each storage node that the controller has archived.
func (p *mirrorPlanner) listZones() map[wire.NodeID]string {
	nodes, err := p.term.listArchivedStorageNodes()
	p.term.reportProblem(p.term.ctx, "read the storage nodes' zones", err)
	zones := map[wire.NodeID]string{}
	for _, node := range nodes {
		zones[node.ID()] = node.Zone
	}
	return zones
}

// selectFormerNodes returns the last of nodes that are not among excluded, or nil.
func selectFormerNodes(nodes, excluded []wire.NodeID) (former []wire.NodeID) {
	for _, node := range nodes {
		if !slices.Contains(excluded, node) {
			former = append(former, node)
		}
	}
	return former[max(len(former)-maxFormerMirrorCount, 0):]
}

// cleanFormerNodes deletes the files of former mirrors once the repository and the current
// mirrors have replaced them, and returns the former mirrors that may still have some.
func (p *mirrorPlanner) cleanFormerNodes(view *state.View) []wire.NodeID {
	record := &view.Archive.Mirrors
	select {
	case cleaned := <-p.cleanups:
		p.isCleaning, p.cleanedAt = false, time.Now()
		return selectFormerNodes(record.FormerNodes, cleaned)
	default:
	}
	isDue := len(record.FormerNodes) > 0 && !p.isCleaning && time.Since(p.cleanedAt) >= formerMirrorInterval
	if isDue && p.hasAllCopies(view) {
		p.isCleaning = true
		p.term.logic.Go(func() { p.cleanups <- p.emptyMirrors(record.FormerNodes) })
	}
	return record.FormerNodes
}

// emptyMirrors returns those of nodes that emptyMirror has handled, or that were removed. The next call continues after a timeout.
func (p *mirrorPlanner) emptyMirrors(nodes []wire.NodeID) []wire.NodeID {
	ctx, cancel := context.WithTimeout(p.term.ctx, formerMirrorInterval)
	defer cancel()
	if p.term.confirmLeadership(ctx) != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node wire.NodeID) bool {
		return !p.term.Endpoint.IsDenied(node) && p.emptyMirror(ctx, node) != nil
	})
}
