/*
 * A deepening among creations and removals, as implemented by erasure.Sequencer and keytree.
 * It extends tree_pipeline.pml, and uses the same conventions.
 *
 * Below the root is one node, which is the leaf of every user until a deepening splits it.
 * Then users 0 and 1 share one child, and user 2 has the other. The adversary has everything
 * that was ever proposed, and tries each user under the node and under her child.
 */

#define USER_COUNT 3
#define MAX_IN_FLIGHT 3
#define MAX_UPDATE_COUNT 5
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIDE(user) ((user) / 2)
#define USERS_OF(side) ((side) == 0 -> 3 : 4)

/* The versions of a tree's keys, and its users. A missing child has version 0. */
typedef Tree {
	byte root, node, child[2], users, removed;
	bool isSplit
};

/* The applied state. Genesis has version 1, and `created` is the history of its users. */
Tree applied;
byte tombstones, created;

/* keytree.Update, with the tree that results. Its index is the version of the keys that it generates. */
typedef Update {
	bool isEpoch, isDeepening, addsChild;
	byte baseRoot, newUsers;
	Tree result
};
Update updates[MAX_UPDATE_COUNT + 2];
byte updateCount = 1, appliedCount = 1, finishedCount = 1;
byte rejected;
bool hasFailed;

/* What anything ever proposed wraps under each version of the node and of each child. */
byte usersUnderNode[MAX_UPDATE_COUNT + 2];
typedef Side { byte childrenUnderNode[MAX_UPDATE_COUNT + 2], usersUnderChild[MAX_UPDATE_COUNT + 2] };
Side sides[2];

hidden byte side, version, pendingUsers, isBlocked, isDeepeningPending, reachedUsers;

#define LAST updates[updateCount]
#define NEXT updates[appliedCount]
#define CAN_BUILD (!hasFailed && updateCount <= MAX_UPDATE_COUNT && updateCount - finishedCount < MAX_IN_FLIGHT)

inline copyTree(target, source) {
	target.root = source.root; target.node = source.node; target.child[0] = source.child[0]; target.child[1] = source.child[1];
	target.users = source.users; target.removed = source.removed; target.isSplit = source.isSplit
}

/* Update.AddsPathOf, and Sequencer.CanDeepen. */
inline readPending(user) {
	isBlocked = false; isDeepeningPending = false;
	for (version : finishedCount + 1 .. updateCount) {
		isDeepeningPending = isDeepeningPending || updates[version].isDeepening;
		isBlocked = isBlocked || HAS(updates[version].newUsers, user) ||
			(updates[version].addsChild && (updates[version].newUsers & USERS_OF(SIDE(user))) != 0)
	}
}

/* A new update starts from the tree as of the last one in flight. */
inline startUpdate() {
	updateCount++;
	if
	:: updateCount - 1 > finishedCount -> copyTree(LAST.result, updates[updateCount - 1].result)
	:: else -> copyTree(LAST.result, applied)
	fi;
	LAST.baseRoot = LAST.result.root
}

inline wrapChild(index) {
	sides[index].childrenUnderNode[LAST.result.node] = sides[index].childrenUnderNode[LAST.result.node] | BIT(LAST.result.child[index])
}

inline wrapUsers(index, wrapped) {
	sides[index].usersUnderChild[LAST.result.child[index]] = sides[index].usersUnderChild[LAST.result.child[index]] | (wrapped)
}

/* Keyring.BuildInsert, which looks for the user's leaf among the committed nodes. */
inline buildCreation(user) {
	readPending(user);
#ifndef BUG_CREATION_DURING_SPLIT
	isBlocked = isBlocked || isDeepeningPending;
#endif
	if
	:: !isBlocked ->
		startUpdate();
		LAST.newUsers = BIT(user); LAST.result.users = LAST.result.users | BIT(user);
		if
		:: !applied.isSplit -> usersUnderNode[LAST.result.node] = usersUnderNode[LAST.result.node] | BIT(user)
		:: else ->
			LAST.addsChild = (LAST.result.child[SIDE(user)] == 0);
			LAST.result.child[SIDE(user)] = (LAST.addsChild -> updateCount : LAST.result.child[SIDE(user)]);
			wrapChild(SIDE(user)); wrapUsers(SIDE(user), BIT(user))
		fi
	:: else
	fi
}

/* Keyring.BuildRemoval. */
#ifdef BUG_FORMER_LEAF_NOT_ROTATED
#define ROTATES_NODE !LAST.result.isSplit
#else
#define ROTATES_NODE true
#endif
#ifdef BUG_REMOVAL_USES_COMMITTED_SHAPE
#define ROTATES_CHILD applied.isSplit
#else
#define ROTATES_CHILD true
#endif

inline buildRemoval() {
	startUpdate();
	LAST.isEpoch = true; LAST.result.root = updateCount;
	pendingUsers = tombstones & ~LAST.result.removed;
	LAST.result.users = LAST.result.users & ~tombstones; LAST.result.removed = tombstones;
	LAST.result.node = (ROTATES_NODE -> updateCount : LAST.result.node);
	if
	:: !LAST.result.isSplit -> usersUnderNode[updateCount] = LAST.result.users
	:: else
	fi;
	for (side : 0 .. 1) {
		if
		:: LAST.result.child[side] != 0 && (pendingUsers & USERS_OF(side)) != 0 && ROTATES_CHILD ->
			LAST.result.child[side] = updateCount; wrapUsers(side, LAST.result.users & USERS_OF(side))
		:: else
		fi;
		wrapChild(side)
	};
	skip
}

/* Keyring.BuildDeepening. */
inline buildDeepening() {
	readPending(0);
	if
	:: !isDeepeningPending ->
		startUpdate();
		LAST.isEpoch = true; LAST.isDeepening = true;
		LAST.result.isSplit = true; LAST.result.root = updateCount; LAST.result.node = updateCount;
		for (side : 0 .. 1) {
			if
			:: (LAST.result.users & USERS_OF(side)) != 0 ->
				LAST.result.child[side] = updateCount; wrapChild(side); wrapUsers(side, LAST.result.users & USERS_OF(side))
			:: else
			fi
		}
	:: else
	fi
}

/* Tree.Check. */
#define HAS_SAME_CHILDREN ((NEXT.result.child[0] == 0) == (applied.child[0] == 0) && (NEXT.result.child[1] == 0) == (applied.child[1] == 0))
#define HAS_SAME_USERS (NEXT.result.users == (applied.users & ~NEXT.result.removed))
#ifdef BUG_DEEPENING_IGNORES_USERS
#define IS_VALID_EPOCH (NEXT.isDeepening || (HAS_SAME_USERS && HAS_SAME_CHILDREN))
#else
#define IS_VALID_EPOCH (HAS_SAME_USERS && (NEXT.isDeepening || HAS_SAME_CHILDREN))
#endif
#define CREATED_SIDE (NEXT.newUsers == BIT(2))

inline applyUpdate() {
	appliedCount++;
	if
	:: NEXT.baseRoot == applied.root && NEXT.isEpoch && IS_VALID_EPOCH -> copyTree(applied, NEXT.result)
	:: NEXT.baseRoot == applied.root && !NEXT.isEpoch && !HAS(applied.users, 2 * CREATED_SIDE + (NEXT.newUsers == BIT(1))) &&
		(!applied.isSplit || NEXT.addsChild == (applied.child[CREATED_SIDE] == 0)) ->
		applied.child[CREATED_SIDE] = (NEXT.addsChild -> appliedCount : applied.child[CREATED_SIDE]);
		applied.users = applied.users | (NEXT.newUsers & ~tombstones); created = created | applied.users
	:: else -> rejected = rejected | BIT(appliedCount)
	fi
}

/* Sequencer.FinishUpdate. A proposal that times out counts as failed, and may still commit. */
inline finishUpdate() {
	finishedCount++;
	hasFailed = finishedCount < updateCount && (hasFailed || finishedCount > appliedCount || HAS(rejected, finishedCount))
}

inline checkPromises() {
	/* P1: the tree has exactly the users that were created and not removed, each under her leaf. */
	assert(applied.users == (created & ~applied.removed));
	reachedUsers = (applied.isSplit -> sides[0].usersUnderChild[applied.child[0]] | sides[1].usersUnderChild[applied.child[1]] : usersUnderNode[applied.node]);
	assert((applied.users & ~reachedUsers) == 0);
	/* P2: the committed root reaches no removed user, under her present leaf or a former one. */
	reachedUsers = usersUnderNode[applied.node];
	for (side : 0 .. 1) {
		for (version : 2 .. updateCount) {
			reachedUsers = reachedUsers | (HAS(sides[side].childrenUnderNode[applied.node], version) -> sides[side].usersUnderChild[version] : 0)
		}
	}
	assert((applied.removed & reachedUsers) == 0)
}

#define USER_STEPS(user) \
	:: d_step { CAN_BUILD && !HAS(applied.users | tombstones, user) -> buildCreation(user) } \
	:: d_step { user > 0 && !HAS(tombstones, user) -> tombstones = tombstones | BIT(user) }

active proctype Cluster() {
	/* User 1 precedes everything. */
	d_step { applied.root = 1; applied.node = 1; applied.users = BIT(1); created = BIT(1); usersUnderNode[1] = BIT(1) };
	do
	USER_STEPS(0) USER_STEPS(1) USER_STEPS(2)
	:: d_step { CAN_BUILD && tombstones != applied.removed -> buildRemoval() }
	:: d_step { CAN_BUILD && !applied.isSplit -> buildDeepening() }
	:: d_step { appliedCount < updateCount -> applyUpdate() }
	/* The group refuses one proposal, or a new leader overwrites it. */
	:: d_step { appliedCount < updateCount -> appliedCount++; rejected = rejected | BIT(appliedCount) }
	:: d_step { finishedCount < updateCount -> finishUpdate() }
	:: d_step { checkPromises() }
	od
}
