package lane

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/admission"
	"github.com/reprise-grid/reprise/internal/journal/lane/control"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/reach"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// refusalShownFor outlasts the elections between a node's turns to lead.
const refusalShownFor = 10 * time.Second

// leader is what a replica keeps for the one term in which it leads.
type leader struct {
	writer   *logbook.Writer
	duties   duties
	answers  returnWays
	fillings map[model.NodeID]*filling
}

// duties are what differs between leading the control lane and a data lane.
type duties interface {
	Desk() *admission.Desk
	// Receive takes what the desk does not.
	Receive(from actor.Addr, msg any)
	Tick()
	// Flush returns the uptime at which it must be called again, or 0.
	Flush() (wakeAt time.Duration)
	Advice() reach.Advice
	Describe(*reprisev1.LaneStatus)
	// Causes has a reason for each of the lane's marks, in case it stands still.
	Causes() []string
}

type leaderTick struct{ term uint64 }

func (l *Lane) beginTerm() {
	answers, settings := returnWays{l.env, map[actor.Addr]actor.Addr{}}, l.config.Settings
	writer := logbook.NewWriter(answers, l.log, l.log.Raft.Term(), cmp.Or(settings.Earlier, l.served().Version()), l.refuse)
	l.leader = &leader{writer: writer, answers: answers, fillings: map[model.NodeID]*filling{}}
	if l.standby != nil {
		l.leader.duties = l.standby.Lead(answers, writer, control.Settings{
			Epoch: settings.Epoch, CheckpointEvery: settings.CheckpointEvery, Limits: settings.Limits, MemoryBytes: settings.MemoryBytes,
			Witnesses: l.config.Callers,
		})
	} else {
		l.leader.duties = newDataDuties(l, answers, writer)
	}
	l.env.Send(l.env.Self(), leaderTick{writer.Term})
	l.announceLead()
	l.env.Log().Info("leading", "lane", l.log.Lane, "term", writer.Term)
}

// served returns the oldest rules under which the lane admits inputs.
func (l *Lane) served() rules.Set {
	if l.standby == nil {
		return rules.Oldest() // A data lane follows its markers.
	}
	books := l.log.Ledger
	left := max(books.Seal.Semantics, cmp.Or(books.Topology, l.log.Topology).GetSemantics())
	return rules.Served(left)
}

// endTerm sends producers on at once. Whatever of theirs does commit, the next leader will see as a duplicate.
func (l *Lane) endTerm() {
	for producer, id := range l.leader.duties.Desk().Unanswered {
		l.env.Send(producer, l.notLeader(id))
	}
	l.leader = nil
}

func (l *Lane) receiveAsLeader(from actor.Addr, msg any) {
	duties := l.leader.duties
	switch m := msg.(type) {
	case leaderTick:
		if m.term == l.leader.writer.Term {
			l.leader.writer.Tick()
			duties.Desk().Tick()
			duties.Tick()
			l.vitals.timeCommits(l.leader.writer.CommitWait())
			l.links.Advise(duties.Advice())
			actor.OnBeat(l.env, logbook.TickEvery, m)
		}
		return
	case *meshpb.GetLaneStatus:
		if from.Node.Role() == model.Journal {
			l.env.Send(from, l.status())
		}
		return
	case *meshpb.Offer:
		delete(l.leader.answers.via, from)
	}
	if !duties.Desk().Receive(from, msg) {
		duties.Receive(from, msg)
	}
}

// lead lets the leader act, and reports whether it proposed anything.
func (l *Lane) lead() bool {
	if l.leader == nil {
		return false
	}
	writer := l.leader.writer
	before := writer.Proposed()
	l.wakeBy(l.leader.duties.Flush())
	l.wakeBy(writer.Flush())
	return writer.Proposed() != before
}

// Refused wakes a lane whose leader has given up its term over an entry.
type Refused struct{ Cause error }

// refuse gives up the lead, since the leader's state already counts an entry that must not be saved.
func (l *Lane) refuse(cause error) {
	if errors.As(cause, new(model.LaterError)) {
		l.env.Fail(cause)
		return
	}
	problem := fmt.Sprintf("its leader refused to save what does not follow from its log (%v); "+
		`restart the workers, and if that does not help, follow "A lost majority" in docs/recovery.md`, cause)
	if problem != l.refusal {
		l.env.Log().Error("the lane cannot go on", "lane", l.log.Lane, "problem", problem)
	}
	l.refusal, l.refusedAt = problem, l.env.Uptime()
	l.log.Raft.Resign()
	l.env.Send(l.env.Self(), Refused{cause})
}

// waiting says what keeps the replica from working, if anything does.
func (l *Lane) waiting() string {
	if l.refusal != "" && l.env.Uptime() < l.refusedAt+refusalShownFor {
		return l.refusal
	}
	return l.log.Raft.Waiting()
}
