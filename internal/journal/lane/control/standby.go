package control

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/balance"
	"github.com/reprise-grid/reprise/internal/journal/lane/clock"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// crewLife is how long a lane's word about its workers holds. It is renewed twice a second.
const crewLife = 1500 * time.Millisecond

// FarBehind epochs are a minute, so neither a burst of starts nor a copy that catches up after a takeover counts.
const FarBehind = 6000

// Congestion tells the control lane whether its node's grid host holds very many decisions for unchained epochs. It comes several times a second.
type Congestion uint8

// The degrees of Congestion.
const (
	Uncongested Congestion = iota
	// OnDisk is no reason to refuse jobs while some lane runs them.
	OnDisk
	InMemory
)

// GridAt tells the control lane which epoch its node's grid has executed. It comes after each
// epoch that had inputs, and several times a second.
type GridAt model.Epoch

// Standby is what every replica of the control lane hears from others, so that any can take over at once.
type Standby struct {
	env     actor.Env
	log     *logbook.Log
	clocks  *clock.Keeper
	reports []*laneReport
	hearsay hearsay
	meter   balance.Meter
	// chainNews says that a report has come since the leader last tried to extend the hash chain.
	chainNews bool
	// These are what the grid host last said.
	congestion Congestion
	gridAt     model.Epoch
}

// NewStandby takes the id of the node's clock, as in its samples.
func NewStandby(env actor.Env, log *logbook.Log, clockID uint64) *Standby {
	return &Standby{env: env, log: log, hearsay: hearsay{}, clocks: clock.NewKeeper(log, clockID)}
}

// Receive handles msg and returns true if it is the standby's.
func (s *Standby) Receive(from actor.Addr, msg any) bool {
	switch m := msg.(type) {
	case *meshpb.ClockSample:
		s.clocks.Note(from.Node, m)
	case Congestion:
		s.congestion = m
	case GridAt:
		s.gridAt = model.Epoch(m)
	case *meshpb.LaneReport:
		if from.Node.Role() == model.Journal {
			s.noteReport(m)
			s.noteLoad(m)
			s.hearsay.heard(s.log, from.Node, m)
		}
	case *meshpb.SharedReport:
		if from.Node.Role() == model.Journal && m.Report != nil {
			s.noteReport(m.Report)
			s.noteLoad(m.Report)
		}
	case *meshpb.ShareReports:
		if from.Node == s.log.Leader {
			s.hearsay.of(m.Lane).shareUntil = s.env.Uptime() + shareFor
		}
	default:
		return false
	}
	return true
}

// GridAt returns the epoch that the node's grid has executed.
func (s *Standby) GridAt() model.Epoch { return s.gridAt }

// Tick is called each second.
func (s *Standby) Tick() { s.clocks.Tick() }

// laneReport is the latest word from a data lane. It states only what is
// committed there, so that of a deposed leader is as good as any.
type laneReport struct {
	*meshpb.LaneReport
	at time.Duration
}

func (s *Standby) noteReport(m *meshpb.LaneReport) {
	if m.Lane > model.MaxLanes || len(m.Digests) != len(m.Balances)*sha256.Size {
		return
	}
	for int(m.Lane) >= len(s.reports) {
		s.reports = append(s.reports, nil)
	}
	s.reports[m.Lane] = &laneReport{m, s.env.Uptime()}
	s.chainNews = true
}

func (s *Standby) report(lane int) *meshpb.LaneReport {
	if lane >= len(s.reports) || s.reports[lane] == nil {
		return nil
	}
	return s.reports[lane].LaneReport
}

func (s *Standby) noteLoad(m *meshpb.LaneReport) {
	if m.Lane <= model.MaxLanes {
		s.meter.Note(s.env.Uptime(), model.LaneID(m.Lane), balance.Sample{Bytes: m.Bytes, Millicores: int(m.Millicores), Cells: int(m.Cells), Workers: int(m.Workers)})
	}
}

// standing returns what a data lane has lately said of a worker.
func (s *Standby) standing(node model.NodeID, lane uint32) placement.Standing {
	switch crew := s.report(int(lane)).GetCrew(); {
	case crew == nil || s.env.Uptime()-s.reports[lane].at > crewLife:
		return placement.Unknown
	case slices.Contains(crew.Sound, uint32(node)):
		return placement.Sound
	case slices.Contains(crew.Slow, uint32(node)):
		return placement.Slow
	case crew.Partial:
		return placement.Unknown
	default:
		return placement.Unheard
	}
}

// ran returns the epoch through which the workers have run the lanes, but for those that are silent or far behind the others.
func (s *Standby) ran() model.Epoch {
	var verified []model.Epoch
	for _, r := range s.reports {
		if r != nil && s.env.Uptime()-r.at <= crewLife {
			verified = append(verified, model.Epoch(r.Verified))
		}
	}
	slices.Sort(verified)
	for _, epoch := range verified {
		if epoch+FarBehind >= verified[len(verified)-1] {
			return epoch
		}
	}
	return 0
}

// cellBytes returns the memory that one copy of every cell takes.
func (s *Standby) cellBytes() (held int64) {
	for lane := range s.reports {
		held += int64(s.report(lane).GetCellBytes())
	}
	return held
}
