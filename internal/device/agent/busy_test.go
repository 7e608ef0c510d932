package agent_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// desk is the Env of an agent whose mail and timers the test hands over itself.
type desk struct {
	actor.Env
	agent  *agent.Agent
	driver *scriptedDriver
	random *rand.Rand
	now    time.Duration
	// beat is the message of the heartbeat's timer, which is the first that the agent sets.
	beat any
	// asked holds the epoch of each WatchSchedule, and heardAt the time of the latest.
	asked   []uint64
	heardAt time.Duration
	source  uint64
}

func (d *desk) Self() actor.Addr      { return agentAddr }
func (d *desk) Now() model.Time       { return at(d.now) }
func (d *desk) Uptime() time.Duration { return d.now }
func (d *desk) Rand() *rand.Rand      { return d.random }

func (*desk) Slept() time.Duration { return 0 }

func (*desk) Learn(model.NodeID, string) {}

func (*desk) Loss(model.NodeID) float64 { return 0 }

func (d *desk) After(_ time.Duration, msg any) {
	if d.beat == nil {
		d.beat = msg
	}
}

func (d *desk) Send(_ actor.Addr, msg any) {
	switch m := msg.(type) {
	case *meshpb.WatchSchedule:
		d.asked, d.heardAt = append(d.asked, m.Epoch), d.now
	case *meshpb.Offer:
		for in := range model.Inputs(m.Inputs) {
			d.source = in.Source
		}
	}
}

// newDesk returns an agent that is in charge as of epoch 1.
func newDesk(t testing.TB, windows ...*journalpb.Window) *desk {
	d := &desk{driver: &scriptedDriver{t: t}, random: rand.New(rand.NewPCG(1, 1))}
	lane := &journalpb.LaneConfig{Replicas: []uint32{uint32(journalNode)}}
	topology := &journalpb.Topology{Nodes: []*journalpb.JournalNode{{Id: uint32(journalNode)}}, Lanes: []*journalpb.LaneConfig{lane, lane}}
	d.agent = agent.New(d, topology, d.driver)
	d.agent.Flush()
	d.agent.Receive(actor.Addr{Node: journalNode}, &meshpb.Time{Question: &meshpb.GetTime{Incarnation: d.source}, Time: int64(d.Now())})
	d.change(0, 1, windows...)
	return d
}

func (d *desk) change(since, epoch uint64, added ...*journalpb.Window) {
	d.agent.Receive(actor.Addr{Node: journalNode, Port: actor.PortGrid}, &meshpb.ScheduleUpdate{
		Since: since, Epoch: epoch, Time: int64(d.Now()), Schedule: &journalpb.Schedule{Incarnation: d.source, AppliedSeq: 1, Added: added},
	})
}

func TestAnAgentBehindWithItsMailIsHeard(t *testing.T) {
	d := newDesk(t)
	for epoch := uint64(1); d.now < 20*time.Second; epoch++ {
		d.now += 100 * ms
		if d.change(epoch, epoch+1); d.now-d.heardAt > time.Second {
			t.Fatalf("at %v, the last heartbeat was at %v", d.now, d.heardAt)
		}
	}
}

func TestOnlyAGapOrALullAsksForTheSchedule(t *testing.T) {
	d := newDesk(t)
	d.change(1, 2)
	d.agent.Receive(agentAddr, d.beat)
	d.agent.Receive(agentAddr, d.beat) // the latest change may have been lost
	d.change(2, 3)
	d.change(4, 5)
	d.agent.Receive(agentAddr, d.beat)
	if want := []uint64{math.MaxUint64, 2, 3}; !slices.Equal(d.asked, want) {
		t.Errorf("asked for the changes after %v, want %v", d.asked, want)
	}
}

// BenchmarkPollFarBehind polls a driver whose results are 100,000 windows late.
func BenchmarkPollFarBehind(b *testing.B) {
	var windows []*journalpb.Window
	for i := range time.Duration(100_000) {
		windows = append(windows, (&world{}).window(uint64(i+1), 0, (i+1)*ms, (i+2)*ms))
	}
	d := newDesk(b, windows...)
	d.driver.holding, d.now = true, time.Hour
	for b.Loop() {
		d.agent.Receive(agentAddr, d.beat)
		d.agent.Flush()
	}
}
