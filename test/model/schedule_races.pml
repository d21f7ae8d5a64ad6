/*
 * A cancellation or a hold races the start of a scheduled erasure, as implemented by
 * internal/keyservice/{schedule,state,requests}. Comments name the corresponding Go code.
 *
 * One user's erasure is scheduled and archived. Raft is abstracted to one committed
 * state, and the key archive to an older copy of it, to which one recovery returns.
 * A caller either cancels, or holds, releases and holds again. It repeats each call
 * until that is acknowledged, and may stop after any of them.
 */

#define CLOCK_COUNT 5
#define MAJORITY 3
/* A recovery moves positions beyond any that the lost commands had. */
#define INCARNATION_GAP 32

typedef Record {
	bool isScheduled, isHeld, isStarted, needsFenceScan;
	byte position
};
Record committed, archived;
#define COPY(to, from) to.isScheduled = from.isScheduled; to.isHeld = from.isHeld; to.isStarted = from.isStarted; \
	to.needsFenceScan = from.needsFenceScan; to.position = from.position

/* The clocks that have reached the due time. The leader's may be the first. */
byte dueClockCount;
bool hasStartProposal, hasRecovered;

/* The user's partition, and one call of SetHolds that the network delays. */
bool isFenced, isPartitionHeld, delayedIsHeld;
byte partitionPosition, delayedPosition;
/* The position of the release for which the partition dropped the kept versions. */
byte droppedPosition;

/* The call in progress. outcomePosition is zero until its command is applied. */
mtype = { Cancel, Hold, Release, HoldAgain, Finished };
mtype call;
byte outcomePosition;
bool isTooLate, isAfterFenceScan, hasPartitionCommitted;
/* What the caller was told. */
bool isCancelAcknowledged, isHoldAcknowledged;

#define SETS_HOLD (call == Hold || call == HoldAgain)
#define IS_OUTCOME_ARCHIVED (archived.position >= outcomePosition)

#ifdef BUG_ONE_CLOCK_DECIDES
#define IS_DUE (dueClockCount > 0)
#else
#define IS_DUE (dueClockCount >= MAJORITY)
#endif
#define MAY_START (committed.isScheduled && !committed.isHeld && !committed.isStarted)

#ifdef BUG_RELEASE_BEFORE_ARCHIVE
#define MAY_TELL_PARTITION true
#else
#define MAY_TELL_PARTITION (SETS_HOLD || IS_OUTCOME_ARCHIVED)
#endif
#define NEEDS_PARTITION (call != Cancel && !isTooLate && !hasPartitionCommitted)

#ifdef BUG_ACKNOWLEDGE_BEFORE_ARCHIVE
#define IS_DURABLE true
#else
#define IS_DURABLE IS_OUTCOME_ARCHIVED
#endif

#ifdef BUG_ACKNOWLEDGE_DURING_FENCE_SCAN
#define IS_OUTCOME_FINAL true
#else
#define IS_OUTCOME_FINAL isAfterFenceScan
#endif

/* A held user and one whose erasure was cancelled are not erased. */
inline startErasure() {
	assert(!isCancelAcknowledged && !isHoldAcknowledged);
	committed.isStarted = true;
	committed.position++
}

inline commitInPartition(newIsHeld, newPosition) {
	if
#ifndef BUG_UNORDERED_PARTITION
	:: newPosition < partitionPosition
	:: else ->
#else
	::
#endif
		partitionPosition = newPosition;
		droppedPosition = (isPartitionHeld && !newIsHeld -> newPosition : droppedPosition);
		isPartitionHeld = newIsHeld
	fi;
	assert(isPartitionHeld || !isHoldAcknowledged)
}

/* ScheduleChange.changeRecords. The reply describes the record as this step leaves it. */
inline applyCall() {
	isTooLate = committed.isStarted;
	isAfterFenceScan = !committed.needsFenceScan;
	if
	:: isTooLate
	:: !isTooLate && call == Cancel -> committed.isScheduled = false
	:: !isTooLate && call != Cancel -> committed.isHeld = SETS_HOLD
	fi;
#ifdef BUG_HOLD_DROPS_REQUEST
	committed.isScheduled = committed.isScheduled && !committed.isHeld;
#endif
	committed.position++;
	outcomePosition = committed.position
}

inline resetCall() {
	outcomePosition = 0; isTooLate = false; isAfterFenceScan = false; hasPartitionCommitted = false
}

inline acknowledgeCall() {
	assert(isTooLate || call == Release || !isFenced);
	isCancelAcknowledged = (call == Cancel && !isTooLate);
	isHoldAcknowledged = (SETS_HOLD && !isTooLate);
	/* From its first attempt, a release may take effect. */
	if
	:: call = Finished
	:: call == Hold && !isTooLate -> call = Release; isHoldAcknowledged = false
	:: call == Release -> call = HoldAgain
	fi;
	resetCall()
}

active proctype Cluster() {
	atomic {
		committed.isScheduled = true; archived.isScheduled = true;
		if :: call = Cancel :: call = Hold fi
	};
	do
	:: d_step { dueClockCount < CLOCK_COUNT -> dueClockCount++ }
	:: d_step { archived.position < committed.position -> COPY(archived, committed) }

	/* Leader.StartDueErasures, and then RequestErasures.apply. */
	:: d_step { !hasStartProposal && IS_DUE && MAY_START -> hasStartProposal = true }
	:: d_step {
		hasStartProposal -> hasStartProposal = false;
		if
#ifdef BUG_START_WITHOUT_RECHECK
		:: !committed.isStarted ->
#else
		:: MAY_START ->
#endif
			assert(dueClockCount >= MAJORITY);
			startErasure()
		:: else
		fi
	}
	:: d_step { committed.isStarted && !isFenced -> isFenced = true }

	/* Leader.CancelErasures and Leader.ChangeHolds. */
	:: d_step { call != Finished && outcomePosition == 0 -> applyCall() }
	:: atomic {
		outcomePosition != 0 && NEEDS_PARTITION && MAY_TELL_PARTITION ->
		if
		:: commitInPartition(SETS_HOLD, outcomePosition); hasPartitionCommitted = true
		/* The call times out and is repeated, and still arrives. */
		:: delayedPosition == 0 && call != HoldAgain -> delayedIsHeld = SETS_HOLD; delayedPosition = outcomePosition
		fi
	}
	:: atomic { delayedPosition != 0 && call == Finished -> commitInPartition(delayedIsHeld, delayedPosition); delayedPosition = 0 }
	:: atomic {
		outcomePosition != 0 && !NEEDS_PARTITION && IS_DURABLE && IS_OUTCOME_FINAL -> acknowledgeCall()
	}
	:: d_step { outcomePosition != 0 && !IS_OUTCOME_FINAL && !committed.needsFenceScan -> resetCall() }

	/* keyservice.Recover and StartIncarnation.apply. */
	:: d_step {
		!hasRecovered -> hasRecovered = true;
		/* A hold that is in force again still has its versions. */
		assert(!archived.isHeld || droppedPosition <= archived.position);
		COPY(committed, archived);
		committed.position = committed.position + INCARNATION_GAP;
		committed.needsFenceScan = true;
		hasStartProposal = false;
		resetCall()
	}
	/* The fence scan repeats an erasure that had started, whatever the record says. */
	:: d_step {
		committed.needsFenceScan ->
		if
		:: isFenced && !committed.isStarted -> startErasure()
		:: else
		fi;
		committed.needsFenceScan = false;
		committed.position++
	}

	/* No request is lost: in the end it has started, is held or was cancelled. */
	:: timeout -> assert(committed.isStarted || isCancelAcknowledged || (committed.isHeld && committed.isScheduled)); break
	od
}
