package leads

import "time"

// A move is made once staying has cost as much as moving would: the waiting time is the price of a move over the harm of staying.
// Each recent move for the same reason doubles it. That memory goes with the lead, so a lane learns what its replicas could not.

const (
	// price is about what a move adds to the waits of a lane's routes: as much as 5 ms would for a quarter of a second.
	price = float64(5*time.Millisecond) * float64(time.Second/4)
	// No harm is believed before shortestWait, or before so many commits that a few lucky writes cannot explain it.
	shortestWait = 100 * time.Millisecond
	luckyCommits = 8
	// Noise, as when a load begins, often adds less than noise, but seldom for noiseLasts.
	noise, noiseLasts = 50 * time.Millisecond, 250 * time.Millisecond

	// A move has helped once its reason has been gone for relief, and one is forgotten for each forgetAfter without that reason.
	relief, forgetAfter = 2 * time.Second, 15 * time.Second
	// MostMoves are remembered for one reason.
	MostMoves = 6

	// A delay that a move has not cured is load, and so is one up to loadSwing longer.
	loadSwing = 120 * time.Millisecond
	// A weak machine looks loaded too, so load excuses a leader only for excusedFor, which doubles like a wait.
	excusedFor = time.Minute
)

// Memory is what a leader hands over with the lead.
type Memory struct {
	// Moves counts the recent ones for each reason.
	Moves [Reasons]int
	// Uncured holds the harm for which the lead last moved, until that move has helped.
	Uncured [Reasons]time.Duration
}

// Judge decides for one term. It must be made with NewJudge.
type Judge struct {
	Memory
	// jitter, from 0 to 1, keeps lanes from all moving at once to the same empty node.
	jitter float64
	// spells has one for each reason, and excused is that of a leader which is only loaded.
	spells  [Reasons]spell
	excused spell
	// forgotAt is when each reason was last there, or had a move forgotten.
	forgotAt [Reasons]time.Duration
}

// spell is a time in which something has been so, or not so, without a break.
type spell struct {
	on    bool
	since time.Duration
}

func (s *spell) note(now time.Duration, on bool) (lasted time.Duration) {
	if on != s.on {
		*s = spell{on, now}
	}
	return now - s.since
}

// NewJudge begins a term. The seed must differ between lanes.
func NewJudge(now time.Duration, inherited Memory, seed uint64) Judge {
	j := Judge{Memory: inherited, jitter: float64(seed*0x9e3779b97f4a7c15>>11) / (1 << 53)}
	for reason := range Reasons {
		j.spells[reason].since, j.forgotAt[reason] = now, now
	}
	return j
}

// Patience holds the least wait for each reason, where the caller knows that a harm may pass by itself.
type Patience [Reasons]time.Duration

// Verdict says whether the lead should move.
type Verdict struct {
	Ranking
	// Due says that it should, to Best, for that Reason. The harm has been there Since that time.
	Due    bool
	Reason Reason
	Since  time.Duration
	// Fresh says that some harm has just appeared.
	Fresh bool
}

// Review is called several times in each shortestWait while the lane is busy.
func (j *Judge) Review(now time.Duration, t Table, patience Patience) (v Verdict) {
	if uncured := j.Uncured[Slow]; uncured > 0 {
		t.Load = max(t.Load, uncured+loadSwing)
	}
	v.Ranking = Rank(t)
	if loaded := v.Excused; j.excused.note(now, loaded) >= excusedFor<<j.Moves[Slow] && loaded {
		t.Load = 0
		v.Ranking = Rank(t)
	}
	for reason := range Reasons {
		harm, s := v.Harms[reason], &j.spells[reason]
		v.Fresh = v.Fresh || harm > 0 && !s.on
		lasted := s.note(now, harm > 0)
		if harm > 0 || reason == Slow && j.excused.on {
			j.forgotAt[reason] = now
		}
		j.forget(now, reason)
		if harm > 0 && !v.Due && lasted >= j.wait(reason, harm, v.Best, patience[reason]) {
			v.Due, v.Reason, v.Since = true, reason, s.since
		}
	}
	return v
}

func (j *Judge) forget(now time.Duration, reason Reason) {
	if now >= j.forgotAt[reason]+relief {
		j.Uncured[reason] = 0
	}
	if now >= j.forgotAt[reason]+forgetAfter {
		j.Moves[reason], j.forgotAt[reason] = max(j.Moves[reason]-1, 0), now
	}
}

func (j *Judge) wait(reason Reason, harm time.Duration, best Replica, least time.Duration) time.Duration {
	wait := max(time.Duration(price/float64(harm)), shortestWait)
	if harm < noise {
		wait = max(wait, noiseLasts)
	}
	switch {
	case reason == Slow:
		least = max(least, luckyCommits*best.Delay)
	case j.Uncured[reason] > 0:
		wait = max(wait, relief)
	}
	if reason == Crowded {
		wait += time.Duration(j.jitter * float64(wait))
	}
	return max(wait<<j.Moves[reason], least)
}

// Moved returns the memory for the next leader. What an operator orders cannot flap, and is not counted.
func (j *Judge) Moved(v Verdict) Memory {
	m := j.Memory
	if v.Reason != Unwanted && v.Reason != Named {
		m.Moves[v.Reason], m.Uncured[v.Reason] = min(m.Moves[v.Reason]+1, MostMoves), v.Harms[v.Reason]
	}
	return m
}
