/*
 * Creations and epochs that are built on others in flight, as implemented by
 * erasure.Sequencer and keytree. Comments name the corresponding Go code.
 *
 * The tree is a root and one leaf, which the first creation adds. A key is named by its
 * version, and 0 is no key. Sets of users are bit masks. seal_rounds.pml shows that the
 * adversary opens only roots that were built after the removal was applied; this model
 * shows that those reach no removed user, and that every committed root reaches the others.
 */

#define USER_COUNT 3
#define MAX_IN_FLIGHT 3
#define MAX_UPDATE_COUNT 5
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)

/* The applied state. `created` and `removed` are the history of `present`. */
byte root, leaf, present, tombstones, created, removed;

/* keytree.Update. An update's index is also the version of the keys that it generates. */
typedef Update {
	bool isEpoch, addsLeaf;
	byte baseRoot;
	/* The leaf key that wraps `users`. */
	byte leafKey;
	byte users, removals
};
Update updates[MAX_UPDATE_COUNT + 1];
byte updateCount;

/* The updates after these counts await their entry's turn, and FinishUpdate. */
byte appliedCount, finishedCount;
byte rejected;
bool hasFailed;

/* The users that anything ever proposed wraps under each leaf key. */
byte wrappedUnder[MAX_UPDATE_COUNT + 1];

/* The tree as of the last update in flight. */
hidden byte baseRoot, baseLeaf, baseUsers, baseRemoved, pendingUsers, isLeafPending, updateIndex;

inline readBase() {
	baseRoot = root; baseLeaf = leaf; baseUsers = present; baseRemoved = removed;
	pendingUsers = 0; isLeafPending = false;
	for (updateIndex : finishedCount + 1 .. updateCount) {
		if
		:: updates[updateIndex].isEpoch ->
			baseRoot = updateIndex; baseLeaf = updates[updateIndex].leafKey; baseUsers = updates[updateIndex].users;
			baseRemoved = baseRemoved | updates[updateIndex].removals
		:: else ->
			baseLeaf = (baseLeaf == 0 -> updates[updateIndex].leafKey : baseLeaf);
			baseUsers = baseUsers | updates[updateIndex].users;
			pendingUsers = pendingUsers | updates[updateIndex].users;
			isLeafPending = isLeafPending || updates[updateIndex].addsLeaf
		fi
	}
}

#define CAN_BUILD (!hasFailed && updateCount < MAX_UPDATE_COUNT && updateCount - finishedCount < MAX_IN_FLIGHT)
#define LAST updates[updateCount]

/* Sequencer.CanCreate. */
#ifdef BUG_CREATION_UNDER_PENDING_NODE
#define IS_CONFLICTING(user) HAS(pendingUsers, user)
#else
#define IS_CONFLICTING(user) (HAS(pendingUsers, user) || isLeafPending)
#endif

/* Unlocked.BuildCreation. */
#ifdef BUG_BUILD_IGNORES_TOMBSTONE
#define IS_UNKNOWN(user) !HAS(present, user)
#else
#define IS_UNKNOWN(user) !HAS(present | tombstones, user)
#endif

inline buildCreation(user) {
	readBase();
#ifdef BUG_CREATION_UNDER_COMMITTED_KEY
	baseLeaf = leaf;
#endif
	if
	:: !IS_CONFLICTING(user) ->
		updateCount++;
		LAST.baseRoot = baseRoot; LAST.addsLeaf = (baseLeaf == 0); LAST.users = BIT(user);
		LAST.leafKey = (baseLeaf == 0 -> updateCount : baseLeaf);
		wrappedUnder[LAST.leafKey] = wrappedUnder[LAST.leafKey] | BIT(user)
	:: else
	fi
}

/* Sequencer.BuildEpoch. An epoch without removals serves a new seal key. */
inline buildEpoch() {
	readBase();
	updateCount++;
	LAST.isEpoch = true; LAST.baseRoot = baseRoot; LAST.removals = tombstones & ~baseRemoved;
	LAST.leafKey = (baseLeaf == 0 -> 0 : updateCount); LAST.users = baseUsers & ~LAST.removals;
	wrappedUnder[LAST.leafKey] = LAST.users
}

#define NEXT updates[appliedCount]

/* Tree.Check. */
#ifdef BUG_CREATION_IGNORES_BASE_ROOT
#define IS_VALID_CREATION (NEXT.addsLeaf == (leaf == 0))
#else
#define IS_VALID_CREATION (NEXT.baseRoot == root && NEXT.addsLeaf == (leaf == 0))
#endif
#ifdef BUG_EPOCH_IGNORES_CHILDREN
#define IS_VALID_EPOCH (NEXT.baseRoot == root)
#else
#define IS_VALID_EPOCH (NEXT.baseRoot == root && (NEXT.leafKey == 0) == (leaf == 0) && NEXT.users == (present & ~NEXT.removals))
#endif

inline applyUpdate() {
	appliedCount++;
	if
	:: NEXT.isEpoch && IS_VALID_EPOCH ->
		root = appliedCount; leaf = NEXT.leafKey; present = NEXT.users; removed = removed | NEXT.removals
	/* CreateUsers.apply leaves out the users that were erased meanwhile. */
	:: !NEXT.isEpoch && IS_VALID_CREATION ->
		leaf = (NEXT.addsLeaf -> NEXT.leafKey : leaf);
		present = present | (NEXT.users & ~tombstones); created = created | present
	:: else -> rejected = rejected | BIT(appliedCount)
	fi
}

/* Sequencer.FinishUpdate. A proposal that times out counts as failed, and may still commit. */
inline finishUpdate() {
	finishedCount++;
	hasFailed = finishedCount < updateCount && (hasFailed || finishedCount > appliedCount || HAS(rejected, finishedCount))
}

#define USER_STEPS(user) \
	:: d_step { CAN_BUILD && IS_UNKNOWN(user) -> buildCreation(user) } \
	:: d_step { user > 0 && !HAS(tombstones, user) -> tombstones = tombstones | BIT(user) }

active proctype Cluster() {
	do
	USER_STEPS(0) USER_STEPS(1) USER_STEPS(2)
	:: d_step { CAN_BUILD -> buildEpoch() }
	:: d_step { appliedCount < updateCount -> applyUpdate() }
	/* The group refuses one proposal, or a new leader overwrites it. */
	:: d_step { appliedCount < updateCount -> appliedCount++; rejected = rejected | BIT(appliedCount) }
	:: d_step { finishedCount < updateCount -> finishUpdate() }
	:: d_step {
		/* P1: the tree has exactly the users that were created and not removed, under its leaf key. */
		assert(present == (created & ~removed));
		assert((present & ~wrappedUnder[leaf]) == 0);
		/* P2: with everything ever proposed, the committed root reaches no removed user. */
		assert((removed & wrappedUnder[leaf]) == 0)
	}
	od
}
