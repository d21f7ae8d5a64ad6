/*
 * Seal rounds and key node replacement, as implemented by
 * internal/keyservice/{state,erasure,membership}. Comments name the corresponding Go code.
 *
 * One user is erased. Raft is abstracted to one committed state. A member has no
 * state but its seal store, so crashes and pauses are arbitrary delays between
 * its steps. A lost seal store is a member that stops; the adversary still gets it.
 *
 * Sets of nodes are bit masks. A seal key is named by its rank in its store: 1
 * for the oldest, 2 for the next, and 0 for no key or a destroyed one.
 */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 3
#endif
#ifndef REPLACEMENT_COUNT
#define REPLACEMENT_COUNT 2
#endif

#ifndef IS_PIPELINED
#define IS_PIPELINED true
#endif

#define MAX_NODES 7
#define NODE_COUNT (MEMBER_COUNT + REPLACEMENT_COUNT)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))
#define SUM(term) (term(0) + term(1) + term(2) + term(3) + term(4) + term(5) + term(6))
#define MAJORITY (MEMBER_COUNT / 2 + 1)

/* Seal stores. */
byte keyCount[MAX_NODES];
/* The nodes whose newest key is stored with the newest checkpoint. */
byte fresh = BIT(NODE_COUNT) - 1;

/* state.Control. */
byte sealKey[MAX_NODES], shareKey[MAX_NODES];
byte members, incoming, outgoing, cosigners;
byte usedNodeCount;
/* Replacement.ShareHolders, without those whose stores are destroyed. */
byte shareHolders;
bool awaitsShareGrant, isRoundOpen, hasLogGrown;

mtype = { Requested, Removed, Logged, Checkpointed, Complete };
mtype erasure = Requested;

/* The oldest epoch in flight and, if IS_PIPELINED, one that is built on it. */
byte proposedKey[MAX_NODES], successorKey[MAX_NODES];
bool hasProposal, proposalRemovesUser, hasSuccessor, successorRemovesUser;

/* The root that the adversary attacks: any one, committed or not, that reaches the user. */
byte targetKey[MAX_NODES];
#ifdef LIVENESS
bool hasTarget = true; /* Liveness does not depend on the adversary. */
#else
bool hasTarget;
#endif

/* Once isStable, no more faults occur and only the nodes in `available` take steps. */
byte available = BIT(NODE_COUNT) - 1;
bool isStable;

hidden byte nodeIndex;
#define FOR_EACH_NODE for (nodeIndex : 0 .. NODE_COUNT - 1)

#define HOLDS_TARGET(n) (targetKey[n] != 0)
#define OFFERS_SHARE(n) (HAS(available & (members | outgoing), n) && shareKey[n] != 0)
#define HAS_UNUSED_KEY(n) (HAS(members, n) && sealKey[n] != shareKey[n])
#define IS_ACTIVE(n) HAS(available & members, n)
#define IS_SETTLED(n) (IS_ACTIVE(n) && sealKey[n] == shareKey[n])
#define IS_STALE_SHARE(n) (HAS(members, n) && (proposedKey[n] == 0 || (proposedKey[n] != sealKey[n] && proposedKey[n] != shareKey[n])))

/* Control.AwaitsCosignature. */
#ifdef BUG_OUTGOING_APPROVES_SUPERSEDED
#define APPROVERS ((members & ~incoming) | outgoing)
#else
#define APPROVERS ((members & ~incoming) | (shareHolders != 0 -> 0 : outgoing))
#endif
#define AWAITS_COSIGNATURE(n) (isRoundOpen && HAS(APPROVERS & ~cosigners, n))

/* memberStep.rotateKey. */
#define CAN_GENERATE(n) (IS_SETTLED(n) && keyCount[n] == 1 && !HAS(fresh, n))
#define CAN_PUBLISH(n) (IS_SETTLED(n) && keyCount[n] > sealKey[n])
#ifdef BUG_DESTROY_WHEN_PROPOSED
#define CAN_DESTROY(n) (IS_ACTIVE(n) && (shareKey[n] == 2 || proposedKey[n] == 2))
#else
#define CAN_DESTROY(n) (IS_ACTIVE(n) && shareKey[n] == 2)
#endif
#ifdef BUG_COSIGN_WITH_EARLIER_KEY
#define HAS_ROTATED(n) (IS_SETTLED(n) && keyCount[n] == 1)
#else
#define HAS_ROTATED(n) (IS_SETTLED(n) && keyCount[n] == 1 && HAS(fresh, n))
#endif

/* memberStep.approveReplacement. An epoch for the new members clears the outgoing shareKey. */
#define IS_SHARELESS_INCOMING(n) (HAS(incoming, n) && shareKey[n] == 0)
#ifdef BUG_OUTGOING_DESTROYS_EARLY
#define IS_RELEASED(n) HAS(available & outgoing, n)
#else
#define IS_RELEASED(n) (HAS(available & outgoing, n) && SUM(IS_SHARELESS_INCOMING) == 0)
#endif

/* Control.CanCloseRound. */
#ifdef BUG_OUTGOING_ATTESTS_ERASURE
#define ATTESTERS cosigners
#else
#define ATTESTERS (cosigners & members)
#endif

/* Sequencer.GetEpochDelay. */
#ifdef BUG_NO_EPOCH_FOR_UNUSED_KEY
#define NEEDS_EPOCH (erasure == Requested)
#else
#define NEEDS_EPOCH (erasure == Requested || SUM(HAS_UNUSED_KEY) > 0)
#endif

#define IS_KEY_UNPROPOSED(n) (HAS_UNUSED_KEY(n) && sealKey[n] != proposedKey[n])
#define CAN_PROPOSE_SUCCESSOR (IS_PIPELINED && !awaitsShareGrant && hasProposal && !hasSuccessor && NEEDS_EPOCH && (!isStable || SUM(IS_KEY_UNPROPOSED) > 0))

inline addMember() {
	members = members | BIT(usedNodeCount);
	keyCount[usedNodeCount] = 1;
	sealKey[usedNodeCount] = 1;
	usedNodeCount++
}

/* Durability: no step destroys a key that the committed epoch needs. */
#define LOWER_RANK(key) key = (key == 2)
inline destroyOldestKey(n) {
	assert(shareKey[n] != 1);
	keyCount[n]--;
	LOWER_RANK(sealKey[n]); LOWER_RANK(shareKey[n]); LOWER_RANK(proposedKey[n]); LOWER_RANK(successorKey[n]); LOWER_RANK(targetKey[n])
}

/* A member with an outdated view generates a key for an earlier checkpoint. */
inline generateKey(n) {
	keyCount[n]++;
	if
	:: fresh = fresh | BIT(n)
	:: !isStable
	fi
}

/* Cosign.apply and Control.countApprovals. */
inline applyCosign(n) {
	cosigners = cosigners | BIT(n);
	if
	:: COUNT(cosigners & APPROVERS) >= MAJORITY -> incoming = 0; outgoing = 0; shareHolders = 0; awaitsShareGrant = false
	:: else
	fi
}

/* ReplaceMember.apply. The health checks of membership.Tracker only remove behaviors, so they are omitted. */
inline replaceMember(n) {
#ifdef BUG_IGNORE_UNCOMMITTED_SHARE
	awaitsShareGrant = (shareKey[n] == 0);
#endif
	shareHolders = shareHolders | (awaitsShareGrant -> 0 : incoming);
	awaitsShareGrant = true;
	outgoing = (outgoing != 0 -> outgoing : BIT(n));
	incoming = BIT(usedNodeCount);
	members = members & ~BIT(n);
	addMember();
	hasLogGrown = true;
#ifdef BUG_NO_APPROVAL
	incoming = 0; outgoing = 0;
#endif
#ifdef BUG_ABANDONED_ROUND_NOT_REOPENED
	hasLogGrown = !isRoundOpen;
#endif
	isRoundOpen = false;
	cosigners = 0
}

/* RecordDestruction.apply, after a true statement of an administrator. */
inline destroyStore(n) {
	shareHolders = shareHolders & ~BIT(n);
	targetKey[n] = 0
}

/* The initial members are symmetric, so it suffices to replace them in order. */
#define IS_NEXT_IN_ORDER(n) (n >= MEMBER_COUNT || (members & (BIT(n) - 1)) == 0)
#define CAN_REPLACE(n) (!isStable && usedNodeCount < NODE_COUNT && HAS(members, n) && IS_NEXT_IN_ORDER(n) && (outgoing == 0 || HAS(incoming, n)))

#define NODE_STEPS(n) \
	:: atomic { CAN_GENERATE(n) -> generateKey(n) } \
	:: d_step { CAN_PUBLISH(n) -> sealKey[n] = keyCount[n] } \
	:: d_step { CAN_DESTROY(n) || (IS_RELEASED(n) && keyCount[n] > 0) -> destroyOldestKey(n) } \
	:: d_step { AWAITS_COSIGNATURE(n) && (HAS_ROTATED(n) || (IS_RELEASED(n) && keyCount[n] == 0)) -> applyCosign(n) } \
	:: d_step { !isStable && HAS(shareHolders, n) -> destroyStore(n) } \
	:: d_step { CAN_REPLACE(n) -> replaceMember(n) }

#define IS_USER_IN_TREE (erasure == Requested && !proposalRemovesUser)

/* Sequencer.BuildEpoch. The user may be behind other requests, until faults end. */
#define PROPOSE_EPOCH(isProposed, keys, removesUser) \
	d_step { isProposed = true; FOR_EACH_NODE { keys[nodeIndex] = HAS(members, nodeIndex) * sealKey[nodeIndex] }; skip }; \
	if \
	:: IS_USER_IN_TREE -> removesUser = true \
	:: IS_USER_IN_TREE && !isStable && !hasTarget -> \
		d_step { hasTarget = true; FOR_EACH_NODE { targetKey[nodeIndex] = keys[nodeIndex] }; skip } \
	:: !IS_USER_IN_TREE || !isStable \
	fi

inline dropOldestProposal() {
	FOR_EACH_NODE { proposedKey[nodeIndex] = successorKey[nodeIndex]; successorKey[nodeIndex] = 0 };
	hasProposal = hasSuccessor; hasSuccessor = false;
	proposalRemovesUser = successorRemovesUser; successorRemovesUser = false
}

/* CommitEpoch.apply. The successor of a rejected epoch is stale. */
inline commitEpoch() {
	if
	:: SUM(IS_STALE_SHARE) == 0 ->
		FOR_EACH_NODE { shareKey[nodeIndex] = proposedKey[nodeIndex] };
		erasure = (proposalRemovesUser -> Removed : erasure)
	:: else -> dropOldestProposal()
	fi;
	dropOldestProposal()
}

/* The assumption of P4: a majority of the newest members and of their approvers is back. */
#define IS_QUORUM(set) (COUNT((set) & members) >= MAJORITY && COUNT((set) & APPROVERS) >= MAJORITY)
#define STOP_NODE(n) \
	:: HAS(available & (members | outgoing), n) && IS_QUORUM(available & ~BIT(n)) -> available = available & ~BIT(n)

active proctype Cluster() {
	d_step {
		for (nodeIndex : 0 .. MEMBER_COUNT - 1) { addMember(); shareKey[nodeIndex] = 1 };
		skip
	};
	do
	NODE_STEPS(0) NODE_STEPS(1) NODE_STEPS(2) NODE_STEPS(3) NODE_STEPS(4) NODE_STEPS(5) NODE_STEPS(6)
	/* GrantShare.apply. */
	:: d_step { awaitsShareGrant -> awaitsShareGrant = false }
	/* A newly elected leader needs a majority of shares before it builds an epoch. */
	:: atomic { !hasProposal && !awaitsShareGrant && NEEDS_EPOCH && SUM(OFFERS_SHARE) >= MAJORITY -> PROPOSE_EPOCH(hasProposal, proposedKey, proposalRemovesUser) }
	:: atomic { CAN_PROPOSE_SUCCESSOR -> PROPOSE_EPOCH(hasSuccessor, successorKey, successorRemovesUser) }
	:: d_step { hasProposal -> commitEpoch() }
	/* The leader is deposed, and its epochs stay uncommitted on its disk. */
	:: d_step { hasProposal && !isStable -> dropOldestProposal(); dropOldestProposal() }
	:: d_step { erasure == Removed -> erasure = Logged; hasLogGrown = true }
	/* OpenRound.apply. */
	:: d_step {
		!isRoundOpen && hasLogGrown ->
		isRoundOpen = true; hasLogGrown = false; fresh = 0;
		erasure = (erasure == Logged -> Checkpointed : erasure)
	}
	/* CloseRound.apply. */
	:: d_step {
		isRoundOpen && outgoing == 0 && COUNT(ATTESTERS) >= MAJORITY ->
		isRoundOpen = false; cosigners = 0;
		erasure = (erasure == Checkpointed -> Complete : erasure);
		/* P2: with every seal store, the adversary has less than a threshold of shares. */
		assert(erasure != Complete || SUM(HOLDS_TARGET) < MAJORITY)
	}
#ifdef LIVENESS
	:: atomic {
		!isStable -> isStable = true;
		do
		STOP_NODE(0) STOP_NODE(1) STOP_NODE(2) STOP_NODE(3) STOP_NODE(4) STOP_NODE(5) STOP_NODE(6)
		:: break
		od
	}
#endif
	od
}

#ifdef LIVENESS
/* P4. It needs no fairness: a stable cluster has no cycle of steps. */
ltl receiptIsIssued { [] (isStable -> <> (erasure == Complete)) }
#endif
