/*
 * The duration of a gateway's lease (state.LeasePolicy) against the receipt of a user whose key it caches.
 *
 * The policy changes at any time, leaders change, and the history may be lost back to any earlier state, while
 * the seal stores stay. The gateway may stop renewing at any time. A lease lasts SHORT or LONG ticks.
 */

#define SHORT 1
#define LONG 3
#define MAX(left, right) (left > right -> left : right)
#define INCREMENT(age) age = (age < LONG -> age + 1 : age)

/* The replicated state, and an earlier one. */
byte duration = SHORT, bound = SHORT, peak = SHORT;
bool isRegistered, hasLostLease;
byte oldDuration = SHORT, oldBound = SHORT, oldPeak = SHORT;
bool wasRegistered;

/* What a majority of the seal stores has recorded. */
byte mark = SHORT;

/* The leader's memory: ticks since the last renewal, the last change, the loss and the tombstone. */
byte renewalAge, policyAge, lossAge, erasureAge;
bool isConfirmed;

bool isErased, hasReceipt;

/* The gateway. */
byte leaseLeft;
bool hasKey;

#ifdef BUG_IGNORE_MARKS
#define IS_KNOWN (mark > 0)
#else
/* Term.getLeaseView. */
#define IS_KNOWN (mark <= peak)
#endif

inline startTerm() { renewalAge = 0; lossAge = 0; erasureAge = 0; isConfirmed = false;
#ifndef BUG_ELECTION_ENDS_WAIT
	policyAge = 0
#else
	policyAge = LONG
#endif
}

inline addLostLeases() { hasLostLease = true; lossAge = 0; policyAge = 0;
#ifndef BUG_LOSS_KEEPS_BOUND
	bound = peak
#endif
}

active proctype Cluster() {
	do
	:: atomic {
		if
		:: leaseLeft = (leaseLeft > 0 -> leaseLeft - 1 : 0);
		   hasKey = hasKey && leaseLeft > 0;
		   INCREMENT(renewalAge); INCREMENT(policyAge); INCREMENT(lossAge);
		   erasureAge = (isErased && erasureAge < LONG -> erasureAge + 1 : erasureAge)

		/* Term.prepareLeaseDuration, the members' marks, and setLeaseDuration. */
		:: IS_KNOWN -> peak = LONG
		:: mark = MAX(mark, peak)
#ifdef BUG_GRANT_BEFORE_MARKS
		:: peak == LONG -> duration = LONG; bound = LONG; policyAge = 0
#else
		:: peak == LONG && mark == LONG -> duration = LONG; bound = LONG; policyAge = 0
#endif
		:: duration == LONG -> duration = SHORT; policyAge = 0;
#ifdef BUG_DECREASE_LOWERS_BOUND
		   bound = SHORT
#endif

		/* Term.RenewLease. The reply may be lost, and so may the next request, which confirms it. */
		:: isRegistered = true; renewalAge = 0;
		   if
		   :: leaseLeft = duration; hasKey = !isErased
		   :: leaseLeft = duration; hasKey = !isErased; isConfirmed = isErased
		   :: skip
		   fi

		/* Term.runErasures. */
		:: mark > peak -> peak = mark; addLostLeases()
		:: IS_KNOWN && renewalAge >= bound -> isRegistered = false
		:: IS_KNOWN && lossAge >= bound -> hasLostLease = false
		:: IS_KNOWN && policyAge >= bound -> bound = duration
		:: isErased = true
		:: IS_KNOWN && isErased && (erasureAge >= bound || (!hasLostLease && (isConfirmed || !isRegistered))) -> hasReceipt = true

		:: startTerm()
		:: oldDuration = duration; oldBound = bound; oldPeak = peak; wasRegistered = isRegistered
		/* A recovery. No receipt precedes it, because a seal round makes earlier states unopenable. */
		:: !hasReceipt -> duration = oldDuration; bound = oldBound; peak = oldPeak; isRegistered = wasRegistered;
		   isErased = false; startTerm(); addLostLeases()
		fi;
		/* P2. */
		assert(!(hasReceipt && hasKey))
	}
	od
}
