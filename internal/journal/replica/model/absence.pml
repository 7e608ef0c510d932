/*
 * A lane of three replicas, with absences, stale disks and witnesses. check.sh runs it.
 *
 * Raft itself is taken as given. What is left is the guard's duty: whatever two replicas have agreed on
 * (an entry, a vote or a term) must be known to one of any two that later take part together.
 * Such a promise is one bit here. Every step is one message or one write, and reads of a census
 * are separate steps, so that all else can happen between them.
 *
 * Replica 0 is the one that may be absent, and never learns of that. The others may restart at any time, and one at a time may
 * come back with any earlier disk. Up to STALE_WITNESSES times, a witness may do the same.
 */
#ifndef WITNESSES
#define WITNESSES 3
#endif
#ifndef STALE_WITNESSES
#define STALE_WITNESSES 1
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

#define NONE 0
#define OPEN 1
#define SETTLED 2
#define ENDING 3
#define OVER 4

byte known[3], saved[3], witness[WITNESSES]; /* stages of the absence, in memory and on disks */
bit holds[3], proven[3] = 1, stale[3];
bit promised, settled, shunned; /* shunned: the leader has heard that both others have saved the absence */
byte leader, restarts, staleWitnesses;

/* The census of a replica that is not proven. */
byte heard[3], vouched[3];

#define mask(i) (1 << (i))
#define other(i) (3 - (i))
#define shuns(i) (known[i] >= OPEN && known[i] < OVER)
#define deals(i, j) (proven[i] && proven[j] && (i != 0 || !shuns(j)))
#define ended(w) (w < WITNESSES && witness[w % WITNESSES] >= ENDING -> 1 : 0)
#define learn(i, stage) known[i] = (i != 0 && known[i] < stage -> stage : known[i])
#define tell(w, stage) witness[w] = (witness[w] < stage -> stage : witness[w])

#ifdef ONE_WITNESS_ENDS
#define ENDING_WITNESSES 1
#else
#define ENDING_WITNESSES 2
#endif
#ifdef NO_VOUCHING
#define allVouch(i) true
#else
#define allVouch(i) (vouched[i] == WITNESSES)
#endif
#ifdef OPEN_EXCUSES
#define excusing(i) (known[i] == OPEN || known[i] == SETTLED)
#else
#define excusing(i) (known[i] == SETTLED)
#endif

/* Two replicas, i < j, act as a majority. */
inline agree(i, j) {
	assert(!promised || holds[i] || holds[j]);
	if
	:: !promised
	:: promised = 1; holds[i] = 1; holds[j] = 1
	fi;
	if /* an entry that the leader appended after all shunned the absent one */
	:: i == 1 && shunned && known[leader] == OPEN -> known[leader] = SETTLED; settled = 1
	:: skip
	fi
}

inline report(i, j) {
	heard[i] = heard[i] | mask(j);
	holds[i] = holds[i] | holds[j]; /* the floor, which it reaches before it takes part */
	learn(i, known[j])
}


active [3] proctype replica() {
	byte i = _pid;
end:	do
	:: atomic { i < 2 && deals(i, i + 1) -> agree(i, i + 1) }
	:: atomic { i == 0 && deals(0, 2) -> agree(0, 2) }

	/* The absence. */
	:: atomic { i == 1 && proven[i] && known[i] == NONE && leader == 0 -> known[i] = OPEN; leader = i }
	:: atomic { i != 0 && known[i] < known[other(i)] -> known[i] = known[other(i)] }
	:: atomic { saved[i] < known[i] -> saved[i] = known[i] }
	:: atomic { leader == i && i != 0 && proven[i] && known[i] == OPEN && saved[1] && saved[2] && !shunned -> shunned = 1 }
	:: atomic { shuns(i) && known[i] < ENDING -> known[i] = ENDING }
	:: atomic { known[i] == ENDING && (saved[1] >= ENDING && saved[2] >= ENDING || ended(0) + ended(1) + ended(2) >= ENDING_WITNESSES) ->
		known[i] = OVER }
	:: atomic { known[i] == OPEN && leader == i && proven[i] -> tell(0, OPEN); tell(1, OPEN); tell(WITNESSES - 1, OPEN) }
	:: atomic { known[i] == ENDING && witness[0] < ENDING -> tell(0, ENDING) }
	:: atomic { known[i] == ENDING && witness[1] < ENDING -> tell(1, ENDING) }
	:: atomic { known[i] == ENDING && witness[WITNESSES - 1] < ENDING -> tell(WITNESSES - 1, ENDING) }

	/* A restart, perhaps with an earlier disk. */
	:: atomic { i != 0 && restarts < RESTARTS ->
		restarts++; proven[i] = 0; heard[i] = 0; vouched[i] = 0;
		shunned = (leader == i -> 0 : shunned);
		if
		:: skip
		:: !stale[(i + 1) % 3] && !stale[(i + 2) % 3] ->
			stale[i] = 1; holds[i] = 0;
			if
			:: skip
			:: saved[i] = NONE
			:: saved[i] > OPEN -> saved[i] = OPEN
			:: saved[i] > SETTLED && settled -> saved[i] = SETTLED
			:: saved[i] > ENDING -> saved[i] = ENDING
			fi
		fi;
		known[i] = saved[i] }

	/* The guard. */
	:: atomic { !proven[i] && i != 0 && !(heard[i] & 1) -> report(i, 0) }
	:: atomic { !proven[i] && i != 0 -> report(i, other(i)) }
	:: atomic { !proven[i] && i != 0 && known[i] <= SETTLED && vouched[i] < WITNESSES && witness[vouched[i]] >= OPEN ->
		learn(i, witness[vouched[i]]); vouched[i]++ } /* the witnesses are alike, so they answer in turn */
	:: atomic { !proven[i] && saved[i] == known[i] &&
		((heard[i] | mask(i)) == 7 || i != 0 && (heard[i] & mask(other(i))) && excusing(i) && allVouch(i)) ->
		proven[i] = 1; stale[i] = 0; heard[i] = 0; vouched[i] = 0 }
	od
}

active [WITNESSES] proctype witnessDisk() {
	byte w = _pid - 3;
end:	do
	:: atomic { staleWitnesses < STALE_WITNESSES && witness[w] > NONE ->
		staleWitnesses++;
		if
		:: witness[w] = NONE
		:: witness[w] = OPEN
		fi }
	od
}
