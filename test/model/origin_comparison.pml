/*
 * The comparison with the mirrors after a recovery that read too few of them, as implemented by
 * internal/keyservice/{mirrororigin,mirrorunenrolled}.go. Comments name the corresponding Go code.
 *
 * Nodes 0 to 2 are the mirrors that the recovered state names. If that state is outdated, a majority of them has a user
 * and the revocation of a storage token that it lacks. The model omits a change of the set of mirrors after the copy.
 */

#define NODE_COUNT 4
#define MIRROR_COUNT 3

mtype = { EMPTY, AT_ORIGIN, BEYOND_ORIGIN, UNANSWERED };
mtype disk[NODE_COUNT];
/* originCheck, and unenrolledNodes.reports. */
mtype answer[NODE_COUNT] = UNANSWERED;
bool isOutdated, isVerified, isSealKeyDestroyed, isTokenAccepted;

#define COUNT_MIRRORS(array, value) ((array[0] == value) + (array[1] == value) + (array[2] == value))
#define COUNT_NODES(array, value) (COUNT_MIRRORS(array, value) + (array[3] == value))

#ifdef BUG_AGREE_WITH_ONE_MIRROR
#define MIN_AGREED_COUNT 1
#else
#define MIN_AGREED_COUNT 2
#endif
/* mirrorComparison.compareOrigin. */
#define AGREES (COUNT_NODES(answer, BEYOND_ORIGIN) == 0 && \
	(COUNT_MIRRORS(answer, AT_ORIGIN) >= MIN_AGREED_COUNT || COUNT_NODES(answer, UNANSWERED) <= 1))

/* mirrorComparison.observeUnenrolledNode, for the real node and for another process with its name. */
#ifdef BUG_IGNORE_UNENROLLED_MIRROR
#define REPORT(n) EMPTY
#else
#define REPORT(n) (disk[n] == EMPTY -> EMPTY : UNANSWERED)
#endif
#ifdef BUG_SKIP_LISTENER_CHECK
#define ACCEPTS_OTHER_ADDRESS true
#else
#define ACCEPTS_OTHER_ADDRESS false
#endif

/* mirrorComparison.waitUntilOriginVerified, and leaderCall.enrollNode. */
#ifdef BUG_ERASE_BEFORE_COMPARISON
#define CAN_ERASE true
#else
#define CAN_ERASE isVerified
#endif
#ifdef BUG_ENROLL_BEFORE_COMPARISON
#define CAN_ENROLL true
#else
#define CAN_ENROLL isVerified
#endif

#define NODE_STEPS(n) \
	:: answer[n] = disk[n] \
	:: answer[n] = REPORT(n) \
	:: answer[n] = UNANSWERED \
	:: d_step { ACCEPTS_OTHER_ADDRESS -> answer[n] = EMPTY }

active proctype Cluster() {
	byte index;
	disk[MIRROR_COUNT] = EMPTY;
	for (index : 0 .. MIRROR_COUNT - 1) {
		if
		:: disk[index] = EMPTY
		:: disk[index] = AT_ORIGIN
		:: disk[index] = BEYOND_ORIGIN
		fi
	};
	isOutdated = COUNT_MIRRORS(disk, BEYOND_ORIGIN) >= 2;
	do
	NODE_STEPS(0) NODE_STEPS(1) NODE_STEPS(2) NODE_STEPS(3)
	:: d_step { AGREES -> isVerified = true }
	:: d_step { CAN_ERASE -> isSealKeyDestroyed = true; assert(!isOutdated || !isSealKeyDestroyed) }
	:: d_step { CAN_ENROLL -> isTokenAccepted = true; assert(!isOutdated || !isTokenAccepted) }
	od
}
