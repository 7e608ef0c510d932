package replica

import (
	"math/bits"
	"testing"
)

// This searches every state of a lane whose replicas move while some copy others' logs. One leader writes a fixed list of
// entries, so a log is only a length. No replica that lacks a committed entry may be able to win an election.

// movingVoters are the voters as of each entry, a bit for each replica. Two newcomers replace two founders.
var movingVoters = [...]uint{0b00111, 0b01111, 0b01111, 0b01011, 0b01011, 0b11011, 0b11011, 0b11010, 0b11010}

type copiedLog struct{ last, commit uint8 }

type copyingWorld struct {
	logs      [5]copiedLog
	committed uint8
}

func (w copyingWorld) majority(voters uint, test func(copiedLog) bool) bool {
	var passed uint
	for i, log := range w.logs {
		if test(log) {
			passed |= 1 << i
		}
	}
	return bits.OnesCount(passed&voters) >= quorumOf(voters)
}

// steps has the leader, which is replica 1, propose, commit or append, or any other replica copy an entry.
func (w copyingWorld) steps(logShowsCommits bool, next func(copyingWorld)) {
	leader := w.logs[1]
	if n := w; leader.last == w.committed && int(leader.last)+1 < len(movingVoters) {
		n.logs[1].last++
		next(n)
	}
	if n := w; leader.last > w.committed && w.majority(movingVoters[w.committed], func(log copiedLog) bool { return log.last == leader.last }) {
		n.committed, n.logs[1].commit = leader.last, leader.last
		next(n)
	}
	for i, log := range w.logs {
		appended, copied := w, w
		appended.logs[i] = leader
		if next(appended); log.last < leader.last {
			if copied.logs[i].last++; logShowsCommits {
				copied.logs[i].commit = log.last
			}
			next(copied)
		}
	}
}

func (w copyingWorld) canFork() bool {
	for i, candidate := range w.logs {
		voters := movingVoters[candidate.commit]
		if candidate.last < w.committed && voters&(1<<i) != 0 && w.majority(voters, func(log copiedLog) bool { return log.last <= candidate.last }) {
			return true
		}
	}
	return false
}

func TestACopiedLogCanForkALaneUnlessItShowsItsCommits(t *testing.T) {
	t.Parallel()
	for _, logShowsCommits := range []bool{true, false} {
		seen, stack, forks := map[copyingWorld]bool{}, []copyingWorld{{}}, false
		for len(stack) > 0 && !forks {
			w := stack[len(stack)-1]
			stack, forks = stack[:len(stack)-1], w.canFork()
			w.steps(logShowsCommits, func(n copyingWorld) {
				if !seen[n] {
					seen[n], stack = true, append(stack, n)
				}
			})
		}
		if t.Logf("%d states", len(seen)); forks == logShowsCommits {
			t.Errorf("a log shows its commits: %t; the lane forks: %t", logShowsCommits, forks)
		}
	}
}
