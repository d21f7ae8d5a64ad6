/*
 * The key archive's repository and mirrors, a recovery from them and a rollback of all key nodes, as implemented by
 * internal/keyservice/{mirror*,recoversource}.go. Comments name the corresponding Go code.
 *
 * Raft is abstracted to one committed log, and each copy of the archive to the length of
 * the prefix that it holds. An outage is a location that takes no step. Sets are bit masks.
 */

#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 3
#endif
#define NODE_COUNT 4
#define FIRST_SET 7   /* nodes 0, 1 and 2 */
#define SECOND_SET 14 /* nodes 1, 2 and 3 */
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

/* state.MirrorRecord after each command. */
byte committed, recordSequence;
byte generationAt[MAX_SEQUENCE + 1] = 1, nodesAt[MAX_SEQUENCE + 1] = FIRST_SET;
bool isRequired;
#define GENERATION generationAt[committed]
#define NODES nodesAt[committed]

byte repository, mirror[NODE_COUNT];
/* seal.Store.GetMirrorGeneration of the three members. */
byte mark[3];
/* The last acknowledged creation, and the last epoch for which members destroyed their older seal keys. */
byte acknowledged, oldestOpenable;

#define HOLDERS(sequence) ((mirror[0] >= sequence) + 2 * (mirror[1] >= sequence) + 4 * (mirror[2] >= sequence) + 8 * (mirror[3] >= sequence))
/* mirrorSet.getMirroredSequence. */
#define IS_MIRRORED(sequence) (COUNT(HOLDERS(sequence) & NODES) >= 2)

#ifdef BUG_ACKNOWLEDGE_WITH_ONE_MARK
#define MIN_MARK_COUNT 1
#else
#define MIN_MARK_COUNT 2
#endif
/* storeMarks.hasMajority. */
#define IS_MARKED ((mark[0] >= GENERATION) + (mark[1] >= GENERATION) + (mark[2] >= GENERATION) >= MIN_MARK_COUNT)

#ifdef BUG_MARK_BEFORE_MIRRORS
#define CAN_MARK isRequired
#else
#define CAN_MARK (isRequired && IS_MIRRORED(recordSequence))
#endif

/* mirrorPlanner.cleanFormerNodes. */
#ifdef BUG_CLEAN_DURING_OUTAGE
#define CAN_CLEAN(n) (!HAS(NODES, n))
#else
#define CAN_CLEAN(n) (!HAS(NODES, n) && !isRequired && repository >= recordSequence && IS_MIRRORED(recordSequence))
#endif

/* Leader.GetReleasedSequence before erasure.MirrorTimeout. */
#ifdef BUG_RELEASE_WITHOUT_MIRRORS
#define IS_RELEASED true
#else
#define IS_RELEASED (repository == committed || IS_MIRRORED(committed))
#endif

inline appendCommand() {
	committed++;
	GENERATION = generationAt[committed - 1];
	NODES = nodesAt[committed - 1]
}

/* RecordMirrors.apply. */
inline recordMirrors(nodes, required) {
	appendCommand();
#ifdef BUG_NEW_NODES_KEEP_GENERATION
	GENERATION = GENERATION + (required != isRequired);
#else
	GENERATION++;
#endif
	NODES = nodes; isRequired = required; recordSequence = committed
}

#ifdef BUG_RECOVER_FROM_ONE_MIRROR
#define MIN_READ_COUNT 1
#else
#define MIN_READ_COUNT 2
#endif
/* archiveSearch.checkMirrorMajority. */
#define ACCEPTS(host) (generationAt[newest] > mark[host] || (generationAt[newest] == mark[host] && COUNT(readNodes & nodesAt[newest]) >= MIN_READ_COUNT))

hidden byte readNodes, newest, nodeIndex, acceptCount;

/* Every key data directory is lost. The recovery reads the repository and any subset of the mirrors. */
inline checkRecoveries() {
	for (readNodes : 0 .. (1 << NODE_COUNT) - 1) {
		newest = repository;
		for (nodeIndex : 0 .. NODE_COUNT - 1) {
			newest = (HAS(readNodes, nodeIndex) && mirror[nodeIndex] > newest -> mirror[nodeIndex] : newest)
		};
		acceptCount = ACCEPTS(0) + ACCEPTS(1) + ACCEPTS(2);
		/* P1: a majority of hosts recovers only a state that has every acknowledged user. */
		assert(acceptCount < 2 || newest >= acknowledged)
	};
	/* With every mirror, no host refuses, and the seal stores open the state. */
	assert(acceptCount == 3);
	assert(newest >= oldestOpenable)
}

#ifdef BUG_COMPARE_WITH_ONE_MIRROR
#define MIN_COMPARED_COUNT 1
#else
#define MIN_COMPARED_COUNT 2
#endif
#define MAX(left, right) (left > right -> left : right)
/* mirrorComparison.compareHistory. */
#ifdef BUG_VERIFY_BY_REPOSITORY
#define IS_VERIFIED true
#else
#define IS_VERIFIED (marked < generationAt[restored] || (marked == generationAt[restored] && \
	COUNT(readNodes & nodesAt[restored]) >= MIN_COMPARED_COUNT && (readNodes & nodesAt[restored] & HOLDERS(restored + 1)) == 0))
#endif

hidden byte restored, absentHost, marked;

/*
 * Every key node restarts on a prefix that the repository does not exceed. Two members report
 * their marks, and any subset of the mirrors answers.
 */
inline checkRollbacks() {
	for (restored : repository .. committed) {
		for (absentHost : 0 .. 2) {
#ifdef BUG_READ_ONE_MARK
			marked = mark[absentHost];
#else
			marked = MAX(mark[(absentHost + 1) % 3], mark[(absentHost + 2) % 3]);
#endif
			for (readNodes : 0 .. (1 << NODE_COUNT) - 1) {
				/* P2: only a state that has every acknowledged user is verified. */
				assert(!IS_VERIFIED || restored >= acknowledged)
			}
		}
	};
	/* Without a rollback, all mirrors verify the state. */
	restored = committed; readNodes = (1 << NODE_COUNT) - 1;
	assert(IS_VERIFIED)
}

/* A deposed leader may still write to a former mirror. */
#define NODE_STEPS(n) \
	:: d_step { mirror[n] < committed -> mirror[n]++ } \
	:: d_step { mirror[n] > 0 && CAN_CLEAN(n) -> mirror[n] = 0 }

active proctype Cluster() {
	do
	:: d_step { committed < MAX_SEQUENCE -> appendCommand() }
	:: d_step { committed < MAX_SEQUENCE -> recordMirrors(nodesAt[committed - 1], !isRequired) }
	:: d_step { committed < MAX_SEQUENCE -> recordMirrors(FIRST_SET + SECOND_SET - nodesAt[committed - 1], isRequired) }
	:: d_step { repository < committed -> repository++ }
	NODE_STEPS(0) NODE_STEPS(1) NODE_STEPS(2) NODE_STEPS(3)
	:: d_step { CAN_MARK -> mark[0] = GENERATION }
	:: d_step { CAN_MARK -> mark[1] = GENERATION }
	:: d_step { CAN_MARK -> mark[2] = GENERATION }
	/* mirrorSet.isStored. */
	:: d_step { repository == committed || (isRequired && IS_MARKED && IS_MIRRORED(committed)) -> acknowledged = committed }
	:: d_step { IS_RELEASED -> oldestOpenable = committed }
	:: d_step { checkRecoveries() }
	:: d_step { checkRollbacks() }
	od
}
