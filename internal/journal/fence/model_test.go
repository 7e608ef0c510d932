package fence

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// The model searches every state of a lane with three workers. Two are the product's own Tails, which must not both go back. The
// third does its worst: it promises anything, and hands back any of a leader's entries. Raft is abstract: a leader's
// appends and feeds may arrive at any later time, and any replica may lose entries that are not committed.

const mostEntries, mostTerms, mostReplicas = 5, 3, 5

var large = flag.Bool("large", false, "search larger models, which takes minutes")

// history holds the term of each entry, and then zeros. The first entry of a term is empty, as in Raft.
type history [mostEntries + 1]uint8

func (h history) last() int { return slices.Index(h[:], 0) }

func (h history) through(index int) history {
	clear(h[index:])
	return h
}

func (h history) data(index int) []byte {
	if index == 1 || h[index-2] != h[index-1] {
		return nil
	}
	return []byte{h[index-1], byte(index)}
}

func (h history) behind(other history) bool {
	return cmp.Or(cmp.Compare(h[h.last()-1], other[other.last()-1]), cmp.Compare(h.last(), other.last())) < 0
}

type modelReplica struct {
	log  history
	term uint8
	// canvassing marks the replica whose promises are followed. The others' questions still reach the workers.
	canvassing bool
	// elected says that it has the votes of its term, and waits for promises.
	elected bool
}

type modelWorker struct {
	tail     uint16
	promised bool
	// undone has a bit for each term of which it has had to undo entries.
	undone uint8
}

type state struct {
	replicas [mostReplicas]modelReplica
	workers  [2]modelWorker
	// By term: its leader's log and commit.
	logs      [mostTerms + 1]history
	commits   [mostTerms + 1]uint8
	committed history
}

type flaw int

const (
	none flaw = iota
	onePromiseSuffices
	promisesOutliveTheLog
	workerRunsOn
	workerThawsEarly
	laterFenceReplacesEarlier
	entriesGoUnchecked
	anyLeaderConfirms
)

type search struct {
	replicas int
	// proposals holds how many entries the leader of each term makes once it is established.
	proposals []int
	flaw      flaw

	tails     []Tail
	tailIDs   map[string]uint16
	feeds     map[feeding]fed
	seen      map[state]struct{}
	open      []state
	from      state
	violation string
}

type feeding struct {
	tail         uint16
	log          history
	term, commit uint8
}

type fed struct {
	tail   uint16
	undone uint8
}

func (m *search) run() {
	m.tailIDs, m.feeds, m.seen = map[string]uint16{}, map[feeding]fed{}, map[state]struct{}{}
	var s state
	s.logs[1] = history{1}
	for r := range m.replicas {
		s.replicas[r] = modelReplica{log: history{1}, term: 1}
	}
	m.count(&s, 1, 1)
	m.idOf(Tail{committed: 1, released: 1})
	for m.reach(s); len(m.open) > 0 && m.violation == ""; {
		s, m.open = m.open[len(m.open)-1], m.open[:len(m.open)-1]
		m.from = s
		for term := range uint8(len(m.proposals)) {
			m.lead(s, term+1)
		}
		for r := range m.replicas {
			m.stand(s, r)
		}
	}
}

func (m *search) idOf(t Tail) uint16 {
	if t.thaw <= t.committed {
		t.thaw = 0
	}
	key := fmt.Sprint(t)
	if _, known := m.tailIDs[key]; !known {
		m.tailIDs[key], m.tails = uint16(len(m.tails)), append(m.tails, t)
	}
	return m.tailIDs[key]
}

func (m *search) tail(id uint16) Tail {
	t := m.tails[id]
	t.entries = slices.Clone(t.entries)
	return t
}

// reach takes all replicas to be alike, and all workers.
func (m *search) reach(s state) {
	if s == m.from {
		return
	}
	bit := func(set bool) int {
		if set {
			return 1
		}
		return 0
	}
	if s.commits[len(m.proposals)] > 0 { // The last leader is established, so only the workers still matter.
		s.dropPromises()
		for r := range m.replicas {
			s.replicas[r] = modelReplica{log: s.committed, term: uint8(len(m.proposals))}
		}
	}
	slices.SortFunc(s.workers[:], func(a, b modelWorker) int {
		return cmp.Or(cmp.Compare(a.tail, b.tail), bit(a.promised)-bit(b.promised), cmp.Compare(a.undone, b.undone))
	})
	slices.SortFunc(s.replicas[:m.replicas], func(a, b modelReplica) int {
		return cmp.Or(bytes.Compare(a.log[:], b.log[:]), cmp.Compare(a.term, b.term), bit(a.canvassing)-bit(b.canvassing), bit(a.elected)-bit(b.elected))
	})
	if _, seen := m.seen[s]; !seen {
		m.seen[s], m.open = struct{}{}, append(m.open, s)
	}
}

func (s *state) dropPromises() {
	for w := range s.workers {
		s.workers[w].promised = false
	}
	for r := range s.replicas {
		s.replicas[r].canvassing = false
	}
}

func (m *search) setLog(s *state, r int, log history) {
	if s.replicas[r].canvassing && m.flaw != promisesOutliveTheLog {
		s.dropPromises()
	}
	s.replicas[r].log, s.replicas[r].elected = log, false
}

// lead takes each step of a term's leader. A deposed one may not know it, so it goes on.
func (m *search) lead(s state, term uint8) {
	log := s.logs[term]
	first := slices.Index(log[:], term) + 1
	if first == 0 {
		return
	}
	for index := first; index <= log.last(); index++ {
		for r := range m.replicas {
			if next := s; s.replicas[r].term <= term {
				if next.replicas[r].term = term; s.replicas[r].log.through(index) != log.through(index) {
					m.setLog(&next, r, log.through(index))
				}
				m.count(&next, term, index)
				m.reach(next)
			}
		}
	}
	for index := 1; index <= log.last(); index++ {
		for commit := uint8(first); commit <= s.commits[term]; commit++ {
			for w := range s.workers {
				m.feed(s, w, feeding{s.workers[w].tail, log.through(index), term, commit})
			}
		}
	}
}

func (m *search) count(s *state, term uint8, index int) {
	log, holders := s.logs[term].through(index), 0
	for _, r := range s.replicas[:m.replicas] {
		if r.term == term && r.log.through(index) == log {
			holders++
		}
	}
	if holders <= m.replicas/2 {
		return
	}
	if shared := min(index, s.committed.last()); log.through(shared) != s.committed.through(shared) {
		m.violation = "a committed entry is lost"
	}
	for i := 0; s.commits[term] == 0 && i < m.proposals[term-1]; i++ {
		s.logs[term][index+i] = term
	}
	if s.commits[term] = max(s.commits[term], uint8(index)); index > s.committed.last() {
		s.committed = log
	}
}

func (m *search) feed(s state, w int, f feeding) {
	result, known := m.feeds[f]
	if !known {
		result = m.take(f)
		m.feeds[f] = result
	}
	s.workers[w].tail = result.tail
	s.workers[w].undone |= result.undone
	if s.workers[1-w].undone&result.undone != 0 {
		m.violation = "two copies go back"
	}
	if result.tail != f.tail {
		m.reach(s)
	}
}

func (m *search) take(f feeding) (result fed) {
	t, before := m.tail(f.tail), m.tails[f.tail]
	feed := Feed{First: t.committed + 1, Committed: uint64(f.commit), Term: uint64(f.term)}
	if m.flaw == anyLeaderConfirms {
		t.term = feed.Term
	}
	for index := int(feed.First); index <= f.log.last(); index++ {
		if feed.Entries = append(feed.Entries, f.log.data(index)); index > int(f.commit) {
			feed.Checks = append(feed.Checks, Check(feed.Term, uint64(index), f.log.data(index)))
		}
	}
	var ran [][]byte
	for _, e := range before.entries[:before.released-before.committed] {
		ran = append(ran, e.data)
	}
	if !t.Take(feed, func(data []byte, _ uint64) { ran = append(ran, data) }) {
		result.undone = 1 << t.term
		t.Reset(t.committed)
	}
	for i, data := range ran[:t.committed-before.committed] {
		if index := int(before.committed) + 1 + i; index > int(f.commit) || index <= f.log.last() && !bytes.Equal(data, f.log.data(index)) {
			m.violation = "a copy takes a wrong entry for committed"
		}
	}
	result.tail = m.idOf(t)
	return result
}

// stand takes each step of a replica that would lead.
func (m *search) stand(s state, r int) {
	self := s.replicas[r]
	if next, last := s, self.log.last(); s.committed.through(last) != self.log {
		m.setLog(&next, r, self.log.through(last-1))
		m.reach(next)
	}
	if next, last := s, self.log.last(); s.logs[self.log[last-1]].last() > last {
		m.setLog(&next, r, s.logs[self.log[last-1]].through(last+1))
		m.reach(next)
	}
	promises := Promises{workerID(2): allShards}
	for w, worker := range s.workers {
		if m.ask(s, r, w); worker.promised && self.canvassing {
			promises[workerID(w)] = allShards
		}
	}
	if next := s; self.elected && (promises.Suffice(3) || m.flaw == onePromiseSuffices) {
		self.log[self.log.last()] = self.term
		next.logs[self.term] = self.log
		next.dropPromises()
		m.setLog(&next, r, self.log)
		m.reach(next)
	}
	term := 1 + slices.MaxFunc(s.replicas[:], func(a, b modelReplica) int { return cmp.Compare(a.term, b.term) }).term
	for voters := 0; int(term) <= len(m.proposals) && voters < 1<<m.replicas; voters++ {
		next, votes := s, 0
		for v := range m.replicas {
			if v == r || voters>>v&1 == 1 && !s.replicas[r].log.behind(s.replicas[v].log) {
				next.replicas[v].term, next.replicas[v].elected = term, v == r
				votes++
			}
		}
		if votes == m.replicas/2+1 {
			m.reach(next)
		}
	}
}

// ask has a worker answer. The answer is lost, arrives, or arrives with a flipped bit.
func (m *search) ask(s state, r, w int) {
	log, t := s.replicas[r].log, m.tails[s.workers[w].tail]
	last, before := log.last(), t.thaw
	if m.flaw == laterFenceReplacesEarlier {
		t.thaw = 0
	}
	answer := t.Answer(&meshpb.Fence{Term: uint64(log[last-1]), Last: uint64(last)})
	if m.flaw == workerRunsOn {
		t.thaw = 0
	} else if m.flaw == workerThawsEarly && t.thaw > before {
		t.thaw--
	}
	if t.thaw != before {
		s.workers[w].tail = m.idOf(t)
		m.reach(s)
	}
	if n := len(answer.Entries); n > 0 {
		for i := range n {
			log[last+i] = log[last-1]
		}
		if !Sound(answer) || s.logs[log[last-1]].through(last+n) != log {
			m.violation = "a sound worker's entries do not fit"
		}
		if answer.Entries[n-1] = []byte{answer.Entries[n-1][0] ^ 4, answer.Entries[n-1][1]}; Sound(answer) || m.flaw == entriesGoUnchecked {
			m.violation = "one worker changes the log"
		}
		m.setLog(&s, r, log)
		m.reach(s)
		return
	}
	if !s.replicas[r].canvassing {
		s.dropPromises()
	}
	s.replicas[r].canvassing, s.workers[w].promised = true, true
	m.reach(s)
}

func TestNoChangeOfLeaderSendsTwoCopiesBack(t *testing.T) {
	t.Parallel()
	searches := []search{{replicas: 3, proposals: []int{2, 0}}, {replicas: 3, proposals: []int{1, 0, 0}}, {replicas: 5, proposals: []int{1, 0}}}
	if *large {
		searches = []search{
			{replicas: 3, proposals: []int{3, 0}}, {replicas: 3, proposals: []int{2, 0, 0}},
			{replicas: 3, proposals: []int{1, 1, 0}}, {replicas: 5, proposals: []int{2, 0}},
		}
	}
	for _, m := range searches {
		t.Run(fmt.Sprint(m.replicas, m.proposals), func(t *testing.T) {
			t.Parallel()
			if m.run(); m.violation != "" {
				t.Error(m.violation)
			}
			t.Log(len(m.seen), "states")
		})
	}
}

func TestTheModelFindsPlantedBugs(t *testing.T) {
	t.Parallel()
	const twoGoBack = "two copies go back"
	for flaw, want := range map[flaw]string{
		onePromiseSuffices: twoGoBack, promisesOutliveTheLog: twoGoBack,
		workerRunsOn: twoGoBack, workerThawsEarly: twoGoBack, laterFenceReplacesEarlier: twoGoBack,
		entriesGoUnchecked: "one worker changes the log", anyLeaderConfirms: "a copy takes a wrong entry for committed",
	} {
		m := search{replicas: 3, proposals: []int{2, 0}, flaw: flaw}
		if m.run(); m.violation != want {
			t.Errorf("flaw %d gives %q, want %q", flaw, m.violation, want)
		}
	}
}
