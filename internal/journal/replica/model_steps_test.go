package replica

import "math/bits"

// The model takes Raft as given. What is left is the guard's duty: once a majority's promises have been counted, each replica that
// gave one knows it whenever it takes part. If that ever fails, it fails first for one decision, an election or a commit, and in one
// census. The model follows those two, a message at a time, and takes all others to be right. So the other replicas may restart,
// forget and recover any number of times. A census that begins again keeps nothing, so only its last attempt is followed.
// Whether the census has heard enough is decided by the product's own tally.

// modelLane is a case: the voters before and after a change, how many may become absent, and a planted bug.
type modelLane struct {
	before, after     int
	absent, witnesses int
	stuck             bool // any replica may leave a term in memory only
	outside           bool // the decision is a commit that another lane's leader counts, by the voters' SavedLog
	flaw              flaw
}

type flaw string

const (
	keepsReportsAfterRestart flaw = "reports outlast a restart"
	keepsReportsAfterLoss    flaw = "reports outlast a loss"
	keepsReportsAfterChange  flaw = "reports outlast a change of voters"
	keepsReportsAfterAbsence flaw = "reports outlast the settling of an absence"
	keepsTestimony           flaw = "testimony outlasts a restart"
	ignoresFormerVoters      flaw = "the former voters are not counted"
	ignoresLastVoters        flaw = "the best log's voters are not counted"
	awaitsNoExpiry           flaw = "votes are not left to expire"
	needsNoLeader            flaw = "the leader need not report"
	deposesAsItAsks          flaw = "a replica leaves the leader's term only as it reports"
	countsUnsavedTerms       flaw = "a term that is only in memory counts as saved"
	ignoresNewcomersLog      flaw = "a newcomer's log is left out"
	ignoresLeaversLog        flaw = "the log of one that has left is left out"
	deposesNobody            flaw = "the leader is taken for deposed"
	ignoresNewcomers         flaw = "a lane is taken not to have grown"
	asksAMajority            flaw = "a majority of reports is enough"
	asksNoWitness            flaw = "the census asks no witness"
	excusesUnsettled         flaw = "an absence counts before it is settled"
	oneWitnessEnds           flaw = "one witness can end an absence"
	believesRestartedWitness flaw = "a witness that has restarted is believed"
	asksOneWitnessTooFew     flaw = "the census does without two witnesses"
	wordsNameNoRuns          flaw = "a voter's word names no runs"
	believesAnyRun           flaw = "a word names a run that has answered no probe"
	namesTheAbsent           flaw = "a word names the run of an absent voter"
)

const ( // how far a change of voters has got
	unchanged uint8 = iota
	changeCommitted
	sequelCommitted
)

const ( // how far an absence has
	nobodyAbsent uint8 = iota
	absenceOpen
	absenceSettled
	absenceOver
)

const ( // what the census has of a replica
	noReport uint8 = iota
	provenReport
	unprovenReport
	declaredLost
)

type modelReplica struct {
	absent, moves, asks bool // the one that moves joins or leaves, and the one that asks takes the census
	stale, gone         bool // a stale one reports nothing of what follows
	collects            bool // its present run is the candidate or the leader
	promised, hasChange bool
	leftTerm            bool // the census has had it leave the decision's term
	unsaved             bool // but only in memory
	sawRun              bool // it has answered the census, and so no longer names the run that gave the asker's word

	report uint8
	news   bool // its run has ended during the attempt, before it was heard
}

// rank orders replicas by their whole state.
func (r modelReplica) rank() int {
	rank := int(r.report)
	for _, flag := range [...]bool{r.absent, r.moves, r.asks, r.stale, r.gone, r.collects, r.promised, r.hasChange, r.leftTerm, r.unsaved, r.sawRun, r.news} {
		if rank <<= 1; flag {
			rank++
		}
	}
	return rank
}

type modelWitness uint8

const (
	toldOfEnd modelWitness = 1 << iota
	restarted
	answered
)

type world struct {
	replicas  [6]modelReplica
	witnesses [4]modelWitness

	election, begun, counted      bool
	change, absence               uint8
	absentAfterChange, allHeldEnd bool
	// majorityLeft says that a majority had left the term at one moment, which other censuses then find.
	majorityLeft       bool
	changedInLaterTerm bool
	// omitsAbsent says that some word names no run for the absent voters.
	omitsAbsent bool

	// The census. One that ends without the decision in its floor is blind.
	asking, blind bool
	attempt
}

type attempt struct {
	underWay, waited          bool
	sawChange, sawEnd         bool
	sawTerm                   bool // some reporter had yet to leave it
	sawNewcomer               bool
	newcomerHolds             bool // the decision
	knowsSequel, knowsSettled bool
}

// forgetful reports whether the guard has failed. A replica that has left for good no longer matters.
func (l *modelLane) forgetful(w *world) bool {
	asker := l.those(w, func(r modelReplica) bool { return r.asks && r.promised })
	return w.blind && w.counted && asker&(l.voters(w, true)|l.voters(w, w.change == sequelCommitted)) != 0
}

func (w *world) shunning() bool { return w.absence == absenceOpen || w.absence == absenceSettled }

func (l *modelLane) size() int { return max(l.before, l.after) }

// deposes is false where that would add millions of states: always for five voters with an absence, which have no use for it.
func (l *modelLane) deposes() bool {
	if l.before != l.after && (l.absent > 0 || l.size() == 6) {
		return *wholeModel
	}
	return l.absent == 0 || l.size()%2 == 0
}

// those returns a bit for each replica that passes a test.
func (l *modelLane) those(w *world, test func(modelReplica) bool) (set uint) {
	for i, r := range w.replicas[:l.size()] {
		if test(r) {
			set |= 1 << i
		}
	}
	return set
}

func (l *modelLane) voters(w *world, changed bool) uint {
	return l.those(w, func(r modelReplica) bool { return !r.moves || changed == (l.after > l.before) })
}

func (l *modelLane) witnessesThat(w *world, did modelWitness) (count int) {
	for _, witness := range w.witnesses {
		if witness&did != 0 {
			count++
		}
	}
	return count
}

func quorumOf(voters uint) int { return bits.OnesCount(voters)/2 + 1 }

// beginnings has the one that moves be absent, or not.
func (l *modelLane) beginnings(next func(world)) {
	for _, election := range []bool{false, !l.outside} {
		for _, mover := range []int{0, l.size() - 1} {
			w := world{election: election}
			w.replicas[mover].moves = l.before != l.after
			for i := range l.absent {
				w.replicas[i].absent = true
			}
			next(w)
		}
	}
}

// steps gives each state that can follow. It leaves out those in which the decision can no longer be counted.
func (l *modelLane) steps(w world, next func(world)) {
	for i, r := range w.replicas[:l.size()] {
		if i > 0 && r == w.replicas[i-1] || r.asks {
			continue
		}
		if !r.gone {
			l.decide(w, i, next)
			l.endRun(w, i, next)
			l.leaveTerm(w, i, next)
		}
		if w.asking && r.report == noReport {
			l.hear(w, i, next)
		}
		if n := w; l.flaw == believesAnyRun { // A late message of the earlier run has come.
			n.replicas[i].sawRun = false
			next(n)
		}
	}
	if w.asking {
		l.ask(w, next)
	}
	if l.before != l.after {
		l.changeVoters(w, next)
	}
	if l.absent > 0 {
		l.beginAbsence(w, next)
		l.endAbsence(w, next)
	}
}

// decide has a replica ask for promises, give one, or count them by any voters that it may still go by.
func (l *modelLane) decide(w world, i int, next func(world)) {
	r := w.replicas[i]
	if w.counted {
		return
	}
	// The leader's append may come after its run has ended.
	if n := w; l.outside && w.begun && !r.leftTerm && !r.sawRun && !r.stale {
		n.replicas[i].promised, n.omitsAbsent = true, w.omitsAbsent || w.shunning() && !r.absent && l.flaw != namesTheAbsent
		next(n)
	}
	for _, k := range w.replicas {
		if n := w; !l.outside && k.collects && !r.leftTerm && (k.absent == r.absent || !w.shunning()) {
			n.replicas[i].promised = true
			next(n)
		}
	}
	for _, changed := range [...]bool{w.change == sequelCommitted, w.change > unchanged} {
		n, voters := w, l.voters(&w, changed)
		n.replicas[i].hasChange = r.hasChange || changed
		switch promises := voters & l.those(&w, func(r modelReplica) bool { return r.promised && (!r.absent || !w.omitsAbsent) }); {
		case voters&(1<<i) == 0 || r.absent && w.absence == absenceSettled: // which lacks the entry that settled it
		case changed && w.changedInLaterTerm: // of which it would learn only by leaving its own
		case !w.begun && !r.stale:
			n.begun, n.replicas[i].collects = true, true
			next(n)
		case (r.collects || l.outside) && bits.OnesCount(promises) >= quorumOf(voters):
			// Leaving the term now prevents nothing, so all have done it before any attempt that is yet to begin.
			n.counted, n.majorityLeft, n.changedInLaterTerm = true, true, false
			for j, r := range n.replicas[:l.size()] {
				n.replicas[j].promised, n.replicas[j].leftTerm = promises&(1<<j) != 0, r.leftTerm || !w.underWay || r.report != noReport || r.asks || w.election || !l.deposes()
			}
			next(n)
		}
	}
}

// leaveTerm has a follower do as the census asks. That is news, so it comes before the last attempt.
func (l *modelLane) leaveTerm(w world, i int, next func(world)) {
	if !l.deposes() || !w.waited || w.election || w.counted || w.replicas[i].collects || w.underWay && l.flaw != deposesAsItAsks {
		return
	}
	if n := w; l.stuck && !w.replicas[i].leftTerm && !w.replicas[i].stale {
		n.replicas[i].leftTerm, n.replicas[i].unsaved = true, true
		next(n)
	}
	w.replicas[i].leftTerm, w.replicas[i].unsaved = true, false
	left := l.those(&w, func(r modelReplica) bool { return r.leftTerm && !r.unsaved || r.asks })
	for _, changed := range [...]bool{w.change == sequelCommitted, w.change > unchanged} {
		voters := l.voters(&w, changed)
		w.majorityLeft = w.majorityLeft || bits.OnesCount(left&voters) >= quorumOf(voters)
	}
	next(w)
}

// minorityIsStale goes by the larger set of voters for as long as any replica may count by that.
func (l *modelLane) minorityIsStale(w *world) bool {
	voters := [...]int{unchanged: l.before, changeCommitted: l.size(), sequelCommitted: l.after}[w.change]
	return 2*bits.OnesCount(l.those(w, func(r modelReplica) bool { return r.stale })) < voters
}

// endRun has a replica recover, restart with its own disk or an earlier one, or be lost for good. A minority at most is stale or lost.
func (l *modelLane) endRun(w world, i int, next func(world)) {
	r := &w.replicas[i]
	if w.blind || r.collects && !w.counted && !l.outside {
		return
	}
	if n := w; r.stale {
		n.replicas[i].stale = false
		next(n)
	}
	r.collects, r.news = false, w.underWay && r.report == noReport
	r.leftTerm = r.leftTerm && (!r.unsaved || w.majorityLeft)
	next(w)
	r.stale, r.leftTerm = true, r.leftTerm && w.majorityLeft
	if !l.minorityIsStale(&w) {
		return
	}
	next(w)
	if n := w; r.promised && !w.asking {
		n.replicas[i].asks, n.replicas[i].hasChange, n.asking = true, false, true
		next(n)
	}
	r.gone = true
	next(w)
}

// hear gives the census a replica's report, or an operator's word that it is lost, unless that shows the decision or ends the attempt.
func (l *modelLane) hear(w world, i int, next func(world)) {
	r := &w.replicas[i]
	if keeps := l.flaw == keepsReportsAfterRestart && !r.gone || l.flaw == keepsReportsAfterLoss && r.gone; r.news && !keeps {
		return
	}
	// The log of one that has not yet joined counts only if another's shows its promotion.
	joins := r.moves && l.after > l.before && !w.knowsSequel
	left := r.moves && l.after < l.before && r.hasChange && l.flaw == ignoresLeaversLog
	w.sawTerm = w.sawTerm || !r.gone && !r.leftTerm && !w.election && l.deposes()
	r.sawRun = l.outside && l.flaw != wordsNameNoRuns
	switch w.underWay = true; {
	case r.gone:
		r.report = declaredLost
	case r.stale:
		r.report = unprovenReport
	case r.collects || r.promised && (w.election || !joins && !left):
		return
	default:
		r.report, w.sawChange, w.sawEnd = provenReport, w.sawChange || r.hasChange && !joins, w.sawEnd || w.allHeldEnd && !r.absent
		if joins {
			w.sawNewcomer, w.newcomerHolds = w.change > unchanged, r.promised
		}
	}
	next(w)
}

// ask has the census hear a witness, learn that it needs fewer reports, wait for its votes to expire, or end.
func (l *modelLane) ask(w world, next func(world)) {
	for i, witness := range w.witnesses[:l.witnesses] {
		if n := w; w.knowsSettled && (witness&(toldOfEnd|restarted) == 0 || witness&restarted != 0 && l.flaw == believesRestartedWitness) {
			n.witnesses[i], n.underWay = witness|answered, w.underWay || l.flaw != keepsTestimony
			next(n)
		}
	}
	if n := w; w.change == sequelCommitted && (!w.underWay || l.flaw == keepsReportsAfterChange) {
		n.knowsSequel = true
		next(n)
	}
	settled := w.absence >= absenceSettled || w.absence == absenceOpen && l.flaw == excusesUnsettled
	if n := w; settled && (!w.underWay || l.flaw == keepsReportsAfterAbsence) {
		n.knowsSettled = true
		next(n)
	}
	if n := w; !w.underWay && (!w.election || w.counted) {
		n.waited = true
		next(n)
	}
	if l.hasHeardEnough(&w) && (!w.newcomerHolds || !w.sawChange || l.flaw == ignoresNewcomersLog) {
		w.asking, w.blind, w.attempt = false, true, attempt{}
		for i := range w.replicas {
			w.replicas[i].report, w.replicas[i].news = noReport, false
			w.replicas[i].leftTerm = w.replicas[i].leftTerm || w.counted && i < l.size()
		}
		next(w)
	}
}

func (l *modelLane) hasHeardEnough(w *world) bool {
	if w.knowsSequel || w.change > unchanged && l.flaw == ignoresFormerVoters {
		return l.covers(w, true)
	}
	return l.covers(w, false) && (!w.sawChange || l.flaw == ignoresLastVoters || l.covers(w, true))
}

func (l *modelLane) covers(w *world, changed bool) bool {
	voters, heard := l.voters(w, changed), l.witnessesThat(w, answered)
	if l.flaw == asksOneWitnessTooFew {
		heard++
	}
	t := tally{
		voters:  bits.OnesCount(voters),
		expired: w.waited || l.flaw == awaitsNoExpiry,
		// After an election any replica may still take itself for the leader. The newest leader knows of a commit.
		led:     w.election || l.flaw == needsNoLeader,
		deposed: l.deposes() && (!w.sawTerm || l.flaw == deposesNobody) && (w.knowsSequel || !w.sawChange),
		excused: w.knowsSettled && !w.sawEnd &&
			changed == w.absentAfterChange && (wouldShowAnEnd(heard, l.witnesses) || l.flaw == asksNoWitness),
	}
	t.ungrown = w.knowsSequel || !w.sawChange
	for i, r := range w.replicas {
		switch {
		case voters&(1<<i) == 0:
			// A newcomer's log shows it, unless that is stale, or has yet to begin.
			hidden := r.report == unprovenReport || r.report == declaredLost || r.report == provenReport && !w.sawNewcomer
			t.ungrown = t.ungrown && (!r.moves || changed || hidden || l.flaw == ignoresNewcomers)
		case r.asks || r.report == unprovenReport:
			t.unproven++
		case r.report != provenReport:
			t.silent, t.excused = t.silent+1, t.excused && r.absent
			if r.report == declaredLost {
				t.gone++
			}
		case r.unsaved && l.flaw != countsUnsavedTerms:
			t.unsaved++
		}
	}
	return t.suffices() || l.flaw == asksAMajority && t.voters-t.silent >= quorumOf(voters)
}

// commit has each possible majority commit a later entry. That rests on the change, and on the decision if it has been counted.
func (l *modelLane) commit(w world, voters uint, next func(world)) {
	able := voters & l.those(&w, func(r modelReplica) bool { return !r.gone && (!r.asks || w.blind) && (!r.absent || !w.shunning()) })
	for set := able; set != 0; set = (set - 1) & able {
		if n := w; bits.OnesCount(set) == quorumOf(voters) {
			for i := range n.replicas {
				if r := &n.replicas[i]; set&(1<<i) != 0 {
					n.changedInLaterTerm = n.changedInLaterTerm || r.leftTerm && !w.counted && w.change == changeCommitted && !w.shunning()
					r.promised, r.hasChange = r.promised || w.counted && !r.asks, w.change > unchanged
				}
			}
			next(n)
		}
	}
}

// changeVoters commits the change, or the entry that follows it.
func (l *modelLane) changeVoters(w world, next func(world)) {
	if w.change == sequelCommitted || w.change == unchanged && w.shunning() {
		return
	}
	voters := l.voters(&w, w.change == changeCommitted)
	if w.change++; l.minorityIsStale(&w) {
		l.commit(w, voters, next)
	}
}

// beginAbsence opens the absence, or settles it. All learn of each at once, since knowing less only excuses less.
func (l *modelLane) beginAbsence(w world, next func(world)) {
	// The entry that settles it outdates a decision that an absent voter has a part in, unless that has been counted.
	outdated := !w.counted && l.those(&w, func(r modelReplica) bool { return r.absent && (r.promised || r.collects) }) != 0
	// Where others count, the entry also decides the fate of one whose leader's run has ended.
	outdated = outdated || l.outside && w.begun && !w.counted
	switch w.absence++; {
	case w.absence == absenceOpen:
		w.absentAfterChange = w.change > unchanged
		next(w)
	case w.absence == absenceSettled && !outdated:
		l.commit(w, l.voters(&w, w.absentAfterChange), next)
	}
}

// endAbsence has a witness save the end or restart without it, or all other voters hold it at once.
// Any number may restart. One that does so before it is told, or with the end on its disk, does less harm.
func (l *modelLane) endAbsence(w world, next func(world)) {
	for i, witness := range w.witnesses[:l.witnesses] {
		if n := w; witness&toldOfEnd == 0 && w.absence == absenceSettled {
			if n.witnesses[i] |= toldOfEnd; l.witnessesThat(&n, toldOfEnd) >= endingWitnesses || l.flaw == oneWitnessEnds {
				n.absence = absenceOver
			}
			next(n)
		} else if witness&toldOfEnd != 0 {
			n.witnesses[i] |= restarted
			next(n)
		}
	}
	if w.absence == absenceSettled {
		w.absence, w.allHeldEnd = absenceOver, true
		next(w)
	}
}
