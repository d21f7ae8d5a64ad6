/*
 * The time from the return of a key majority to a receipt, under the waits of
 * internal/keyservice/erasure. The test defines the durations, in ticks, from the Go constants.
 *
 * The request may have any age when the majority returns. The fence, a gateway's lease, the
 * repository and the mirrors may each hold it up for as long as the leader waits for them,
 * and other erasures may open rounds that do not cover it. Every step takes a whole tick.
 */

byte age, sinceReturn, sinceOpened;
bool isLogged, isRoundOpen, isCovered;

active proctype Leader() {
	select (age : 0 .. MIRROR_TIMEOUT);
	select (sinceOpened : 0 .. ROUND_INTERVAL);
	if
	:: isRoundOpen = true
	:: skip
	fi;
	do
	:: atomic {
		age = (age < MIRROR_TIMEOUT -> age + 1 : age);
		sinceOpened = (sinceOpened < ROUND_INTERVAL -> sinceOpened + 1 : sinceOpened);
		sinceReturn++;
		/* P4. */
		assert(sinceReturn <= DEADLINE);
		if
		/* Leader.GetReleasedSequence. */
		:: isRoundOpen && isCovered -> break
		:: isRoundOpen && !isCovered -> isRoundOpen = false
		:: isRoundOpen && age < MIRROR_TIMEOUT
		/* Leader.shouldOpenRound. */
		:: !isRoundOpen && sinceOpened == ROUND_INTERVAL -> isRoundOpen = true; isCovered = isLogged; sinceOpened = 0
		:: !isRoundOpen && (!isLogged || sinceOpened < ROUND_INTERVAL)
		fi;
		/* Tracker.step. */
		if
		:: isLogged = true
		:: age < OVERDUE_TIMEOUT || sinceReturn < LEASE
		fi
	}
	od
}
