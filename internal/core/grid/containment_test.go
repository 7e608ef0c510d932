package grid_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/test/tier"
)

var (
	seeds     = flag.Int("seeds", 20, "how many random control lanes to try")
	firstSeed = flag.Uint64("first-seed", 0, "where the search for a leak starts")
)

const (
	providerCount = 2
	devicesEach   = 3
)

type epoch struct {
	after  model.Time
	inputs []model.Input
}

// generator makes control lanes at random. Its cells ignore nearly all that they are told,
// since containment must hold for any requests at all.
type generator struct {
	*rand.Rand
	now          model.Time
	jobs         int
	lastID       map[model.CellID]uint64
	incarnations [providerCount]uint32
	// fixed keeps every window in its place and its part.
	fixed bool
	// stretch multiplies lengths and waits. Lanes in which it is over 1 reach past what is near, and use every kind of request.
	stretch model.Time
	// leases draws what agents and cells say about leases, or is nil.
	leases *rand.Rand
	// operators draws changes to memberships and to whole providers, or is nil.
	operators *rand.Rand

	pausedCell model.CellID
	pauseEnd   *journalpb.PauseEnded
}

// Lanes from this seed on also have those inputs.
const withLeases = 1 << 32

// Lanes from this seed on have operators' changes too, and cells that hand back their receipts.
const withOperators = 1 << 40

// Lanes from this seed on also have requests that wait in the queue.
const withQueue = 1 << 48

// onceFailed are lanes that found leaks, before windows could move.
var onceFailed = []uint64{257, 1290}

// onceMislabelled are lanes in which the label on freed time depended on another fault.
var onceMislabelled = []uint64{10276, 20099}

// onceForgotten is a lane in which a fault decided whether a retired device was forgotten, and with it the windows that a lapse names.
const onceForgotten = 2*withLeases + 166

func pick[T any](g *generator, values ...T) T { return values[g.IntN(len(values))] }

func providerName(i int) string { return fmt.Sprintf("p%d", i) }

func (g *generator) device(provider int) string {
	return pick(g, deviceNames(providerName(provider), devicesEach)...)
}

func (g *generator) recentJob() uint64 { return uint64(max(g.jobs-g.IntN(14), 1)) }

func randomLane(seed uint64) []epoch {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), lastID: map[model.CellID]uint64{}, fixed: slices.Contains(onceFailed, seed)}
	if g.stretch = 1; !g.fixed && seed%6 != 1 {
		g.stretch = []model.Time{1, 50, 200}[seed%3]
	}
	if seed >= withLeases {
		g.leases = rand.New(rand.NewPCG(seed, 1))
	}
	if seed >= withOperators {
		g.operators = rand.New(rand.NewPCG(seed, 2))
	}
	queueing := &generator{Rand: rand.New(rand.NewPCG(seed, 3))}
	lane := make([]epoch, 150)
	for i := range providerCount {
		lane[0].inputs = append(lane[0].inputs, agentStart(agentSource(i+1, 0), providerName(i), devicesEach))
	}
	d := newDriver()
	var late []model.Input
	for i := range lane {
		lane[i].after = pick[model.Time](g, 1, 10, 10, 10, 30, 80) * ms
		if g.stretch > 1 && g.IntN(12) == 0 {
			lane[i].after *= g.stretch / 2
		}
		if g.IntN(150) == 0 {
			lane[i].after = 400_000 * ms
		}
		g.now += lane[i].after
		for range g.IntN(9) {
			lane[i].inputs = append(lane[i].inputs, g.input())
		}
		if g.leases != nil && i > 0 {
			lane[i].inputs = g.addLeaseInputs(lane[i].inputs, uint64(i))
		}
		if g.operators != nil && i > 0 {
			lane[i].inputs = g.addOperatorInputs(lane[i].inputs, uint64(i))
		}
		if seed >= withQueue && i > 0 {
			lane[i].inputs = g.addQueueInputs(queueing, lane[i].inputs)
		}
		if g.stretch > 1 && i+1 < len(lane) {
			rulesFor(seed)(d)
			d.apply(lane[i].inputs...)
			outcome := d.seal(lane[i].after)
			if lane[i+1].inputs = acceptOffers(outcome); g.operators != nil {
				late = append(late, receiptsOf(outcome)...)
			}
			if len(late) > 0 && g.operators.IntN(4) == 0 {
				lane[i+1].inputs, late = append(lane[i+1].inputs, late...), nil
			}
		}
	}
	return lane
}

// addLeaseInputs leaves commands unanswered or undelivered, has cells release late, and has agents confirm, lapse and fall silent.
func (g *generator) addLeaseInputs(inputs []model.Input, sealed uint64) []model.Input {
	r := g.leases
	cell := model.CellOf(model.JobID(max(g.jobs-r.IntN(14), 1)), 0, lanes)
	inputs = slices.Insert(inputs, 0, requests(cell, &journalpb.Request{Kind: &journalpb.Request_Unanswered{Unanswered: g.lastID[cell] - r.Uint64N(2)}}))
	if sealed%16 == 0 {
		inputs = append(inputs, requests(cell, &journalpb.Request{Kind: &journalpb.Request_Starved{Starved: &journalpb.Starved{Device: "p0/0", Lost: int64(50 * ms), Id: g.lastID[cell] - 1}}}))
	}
	if sealed%16 == 8 {
		pause := &journalpb.Paused{Device: "p0/0", Id: g.lastID[cell], At: int64(g.now - 1500*ms), End: int64(g.now)}
		inputs = append(inputs, requests(cell, &journalpb.Request{Kind: &journalpb.Request_Paused{Paused: pause}}))
		g.pausedCell, g.pauseEnd = cell, &journalpb.PauseEnded{Id: pause.Id, At: pause.End}
	}
	if sealed%16 == 10 && g.pauseEnd != nil {
		inputs = append(inputs, requests(g.pausedCell, &journalpb.Request{Kind: &journalpb.Request_PauseEnded{PauseEnded: g.pauseEnd}}))
	}
	provider, ago := r.IntN(providerCount), g.now-model.Time(r.IntN(2000))*ms
	if sealed%8 == 4 {
		late := &journalpb.ReservationSet{Ids: []uint64{g.lastID[cell] - 1}, All: sealed%32 == 4, At: int64(ago)}
		inputs = append(inputs, requests(cell,
			&journalpb.Request{Kind: &journalpb.Request_Release{Release: late}}, &journalpb.Request{Kind: &journalpb.Request_Settled{Settled: int64(ago)}}))
	}
	heard := &journalpb.Heard{Epoch: sealed - r.Uint64N(2)}
	switch n := r.IntN(100); {
	case n < 2:
		return append(inputs, devicesDown(journalSource, deviceNames(providerName(provider), devicesEach)...))
	case n < 10:
		opened := &journalpb.Lapse_Opened{Cell: uint64(cell), Id: g.lastID[cell], Lost: int64(model.Time(r.IntN(100)) * ms)}
		heard.Lapse = &journalpb.Lapse{Start: int64(ago), End: int64(g.now), Opened: []*journalpb.Lapse_Opened{opened}}
	case n < 15:
		heard.Through = int64(ago)
	case n >= 40:
		return inputs
	case n >= 35:
		heard.HeldUp = &journalpb.HeldUp{Cell: uint64(cell), Id: g.lastID[cell], Lost: int64(30 * ms), Stalled: n == 39}
	}
	return append(inputs, control(agentSource(provider+1, g.incarnations[provider]), &journalpb.Control{Kind: &journalpb.Control_Heard{Heard: heard}}))
}

// addOperatorInputs moves researchers between projects, and plans maintenance, some of it late, while devices come and go.
func (g *generator) addOperatorInputs(inputs []model.Input, sealed uint64) []model.Input {
	r := &generator{Rand: g.operators}
	provider, change := r.IntN(providerCount), &journalpb.Control{SeenEpoch: sealed - min(sealed, r.Uint64N(20))}
	switch n := r.IntN(100); {
	case n < 15:
		change.Kind = &journalpb.Control_Quota{Quota: &journalpb.Quota{
			Project: pick(r, "x", "y", "bob"), Members: []string{pick(r, "ada", "bob"), pick(r, "bob", "cy")},
			Allowance: int64(pick(r, -1, 700*ms, 2000*ms) * g.stretch), Period: int64(900 * ms * g.stretch),
		}}
	case n < 30:
		change.Kind = &journalpb.Control_Maintenance{Maintenance: &journalpb.Maintenance{
			Device: pick(r, providerName(provider), r.device(provider)), RequestId: pick(r, "a", "b"), End: int64(pick(r, 0, g.now+400*ms*g.stretch)),
		}}
	case n < 35:
		return append(inputs, agentRestart(agentSource(provider+1, g.incarnations[provider]), providerName(provider), 1+r.IntN(devicesEach)))
	default:
		return inputs
	}
	return append(inputs, control(journalSource, change))
}

// acceptOffers returns the one answer that the cells give, since an offer that is ignored holds up the next.
func acceptOffers(outcome *grid.Outcome) (answers []model.Input) {
	for _, in := range outcome.Decisions {
		var all journalpb.Decisions
		_ = proto.Unmarshal(in.Body, &all) // the grid has just encoded it
		for _, decision := range all.Decisions {
			if id := decision.GetOffer(); id != 0 {
				answers = append(answers, requests(in.Cell, &journalpb.Request{Kind: &journalpb.Request_Advance{Advance: id}}))
			}
		}
	}
	return answers
}

// receiptsOf returns the requests that hand back an epoch's receipts.
func receiptsOf(outcome *grid.Outcome) (answers []model.Input) {
	for _, in := range outcome.Decisions {
		var all journalpb.Decisions
		_ = proto.Unmarshal(in.Body, &all) // the grid has just encoded it
		for _, decision := range all.Decisions {
			if notice := decision.GetFault(); notice.GetLost() != nil {
				lost := notice.Lost
				lost.Ids = notice.Revoked
				answers = append(answers, requests(in.Cell, &journalpb.Request{Kind: &journalpb.Request_Lost{Lost: lost}}))
			}
		}
	}
	return answers
}

func (g *generator) input() model.Input {
	provider := g.IntN(providerCount)
	agent := agentSource(provider+1, g.incarnations[provider])
	switch n := g.IntN(100); {
	case n < 2 && g.stretch > 1:
		return control(agent, &journalpb.Control{Kind: &journalpb.Control_DevicesDown{DevicesDown: &journalpb.DevicesDown{
			Devices: []string{g.device(provider), g.device(provider)}, Until: int64(pick(g, 0, 0, g.now+20_000*ms)), ForGood: g.IntN(5) == 0,
		}}})
	case n < 2:
		return devicesDown(pick(g, agent, agent, journalSource), g.device(provider), g.device(provider))
	case n < 7:
		return devicesUp(agent, g.device(provider), g.device(provider))
	case n < 8:
		g.incarnations[provider]++
		return agentRestart(agentSource(provider+1, g.incarnations[provider]), providerName(provider), devicesEach-g.IntN(5)/4)
	case n < 18:
		spec := &reprisev1.JobSpec{
			Parts: pick[uint32](g, 1, 1, 2), OnFault: reprisev1.OnFault(g.IntN(3)), Group: pick(g, "", "g"), Replaces: g.recentJob(),
			Serves: pick(g, "", "", "", "s"), Allow: []string{"*"}, Links: pick(g, nil, nil, []string{"s"}),
		}
		spec.NoFreedTime = g.stretch > 1 && g.IntN(4) == 0
		g.jobs++
		return submit(pick(g, "ada", "bob", "cy"), fmt.Sprint(g.jobs), program, spec)
	case n < 22:
		start := g.now + model.Time(g.IntN(500))*ms*g.stretch
		return control(journalSource, pick(g,
			&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: g.recentJob()}},
			&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: g.recentJob()}},
			&journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{Project: "ada", Allowance: int64(700 * ms * g.stretch), Period: int64(900 * ms * g.stretch)}}},
			&journalpb.Control{Kind: &journalpb.Control_Maintenance{Maintenance: &journalpb.Maintenance{
				Device: g.device(provider), Start: int64(start), End: int64(start + 100*ms*g.stretch),
			}}},
		))
	}
	cell := model.CellOf(model.JobID(g.recentJob()), pick(g, 0, 0, 1), lanes)
	return requests(cell, g.request(cell), g.request(cell))
}

func (g *generator) request(cell model.CellID) *journalpb.Request {
	set := &journalpb.ReservationSet{Ids: []uint64{g.lastID[cell] - g.Uint64N(3)}, All: g.IntN(6) == 0}
	switch n := g.IntN(200); {
	case n < 1:
		return &journalpb.Request{Kind: &journalpb.Request_Escalate{Escalate: &journalpb.Escalate{}}}
	case n < 5:
		return ended(reprisev1.JobState_JOB_STATE_SUCCEEDED+reprisev1.JobState(g.IntN(4)), nil)
	case n < 12:
		return &journalpb.Request{Kind: &journalpb.Request_Idle{Idle: &journalpb.Idle{}}}
	case n < 35:
		return &journalpb.Request{Kind: &journalpb.Request_Release{Release: set}}
	case n < 70:
		return &journalpb.Request{Kind: &journalpb.Request_Forfeit{Forfeit: set}}
	}
	if g.stretch > 1 && g.IntN(3) == 0 {
		return g.laterRequest(cell, set.Ids[0])
	}
	b := g.book(cell)
	if g.IntN(3) == 0 {
		return &journalpb.Request{Kind: &journalpb.Request_Claim{Claim: b}}
	}
	return &journalpb.Request{Kind: &journalpb.Request_Book{Book: b}}
}

// laterRequest returns one of the kinds that came with semantics 2.
func (g *generator) laterRequest(cell model.CellID, id uint64) *journalpb.Request {
	switch n := g.IntN(10); {
	case n < 1:
		return &journalpb.Request{Kind: &journalpb.Request_Keep{Keep: &journalpb.ReservationSet{Ids: []uint64{id}}}}
	case n < 5:
		return &journalpb.Request{Kind: &journalpb.Request_Await{Await: id}}
	case n < 6:
		return &journalpb.Request{Kind: &journalpb.Request_Advance{Advance: id}}
	case n < 8:
		books := []*journalpb.Book{g.book(cell), g.book(cell)}
		if g.leases != nil && n == 7 {
			books[0].Resume, books[1].Resume = &journalpb.Resume{Id: id - 1}, &journalpb.Resume{Id: id}
		}
		return &journalpb.Request{Kind: &journalpb.Request_Together{Together: &journalpb.Together{Books: books}}}
	}
	b := g.book(cell)
	b.Resume, b.Avoid = &journalpb.Resume{Id: id, RestOnly: g.IntN(2) == 0}, []string{g.device(0)}
	return &journalpb.Request{Kind: &journalpb.Request_Book{Book: b}}
}

func (g *generator) book(cell model.CellID) *journalpb.Book {
	g.lastID[cell]++
	// Most jobs keep to one device, so that each fault leaves outsiders.
	home := deviceNames(providerName(int(cell.Job())%providerCount), devicesEach)[int(cell.Job())%devicesEach]
	b := &journalpb.Book{
		Id: g.lastID[cell], Device: pick(g, home, home, home, home, home, ""), Domain: reprisev1.Domain_DOMAIN_QUANTUM,
		Duration: int64(pick[model.Time](g, 20, 50, 150) * ms * g.stretch),
		At:       int64(pick(g, 0, 0, 0, g.now+model.Time(g.IntN(600))*ms*g.stretch)), Supervised: g.IntN(2) == 0,
	}
	if g.stretch > 1 && g.IntN(4) > 0 { // a part that has stated a time gets few offers
		b.At = 0
	}
	if !g.fixed {
		b.Movable, b.Spread = b.At == 0 && g.IntN(3) > 0, g.IntN(2) == 0
	}
	return b
}

// rulesFor chooses the rules of each epoch: the first for the lanes that once failed, and an upgrade midway for some others.
func rulesFor(seed uint64) func(*driver) {
	return func(d *driver) {
		if d.semantics = model.Semantics; slices.Contains(onceFailed, seed) || seed%5 == 0 && d.Epoch() < 75 {
			d.semantics = 1
		}
	}
}

// playLane calls prepare before each epoch.
func playLane(lane []epoch, prepare func(*driver)) (outcomes []*grid.Outcome) {
	d := newDriver()
	for _, e := range lane {
		prepare(d)
		d.apply(e.inputs...)
		outcomes = append(outcomes, d.seal(e.after))
	}
	return outcomes
}

// view is a job as the grid shows it to one agent or, with agent 0, to everyone else.
type view struct {
	job   uint64
	agent uint32
}

// views returns all that an epoch says to or about each job.
func views(t *testing.T, outcome *grid.Outcome) map[view][]byte {
	byJob := map[view][]byte{}
	add := func(job uint64, m proto.Message) {
		byJob[view{job, 0}] = append(byJob[view{job, 0}], model.Marshal(m)...)
	}
	for _, in := range outcome.Decisions {
		key := view{uint64(in.Cell.Job()), 0}
		byJob[key] = in.Append(byJob[key])
	}
	for _, job := range outcome.Jobs {
		add(job.Id, job)
	}
	for _, s := range outcome.Schedules {
		for _, w := range slices.Concat(s.Removed, s.Added) {
			key := view{uint64(model.CellID(w.Cell).Job()), s.Agent}
			byJob[key] = append(byJob[key], model.Marshal(w)...)
		}
	}
	records, err := record.Decode(outcome.Records)
	must(t, err)
	for _, r := range records {
		add(cmp.Or(r.GetReservation().GetJob(), r.GetJob().GetJob(), r.GetScope().GetJob()), r)
		for _, a := range r.GetFault().GetAffected() {
			add(a.Job, r)
		}
	}
	delete(byJob, view{})
	return byJob
}

// leaks compares two runs on every job until it enters a fault's scope.
func leaks(t *testing.T, fault uint64, with, without []*grid.Outcome) (compared int, leaked []string) {
	scope := map[uint64]bool{}
	for i := range with {
		for _, f := range with[i].Faults {
			if f.Id != fault {
				continue
			}
			for _, job := range slices.Concat(f.Joined, f.Heirs) {
				scope[job] = true
			}
			for _, a := range f.Affected {
				scope[a.Job] = true
			}
		}
		for _, late := range with[i].LateHeirs {
			if late.Fault == fault {
				scope[late.Job] = true
			}
		}
		for _, job := range with[i].Jobs {
			if scope[job.Parent] && slices.Contains(job.Faults, fault) {
				scope[job.Id] = true
			}
		}
		a, b := views(t, with[i]), views(t, without[i])
		for _, key := range slices.Concat(slices.Collect(maps.Keys(a)), slices.Collect(maps.Keys(b))) {
			job := key.job
			if len(scope) > 0 && !scope[job] {
				compared++
			}
			if !scope[job] && !bytes.Equal(a[key], b[key]) {
				leaked = append(leaked, fmt.Sprintf("job %d in epoch %d", job, i+1))
			}
		}
	}
	return compared, leaked
}

func faultsOf(outcomes []*grid.Outcome) map[uint64]*reprisev1.Fault {
	faults := map[uint64]*reprisev1.Fault{}
	for _, outcome := range outcomes {
		for _, f := range outcome.Faults {
			faults[f.Id] = f
		}
	}
	return faults
}

func countOf(t *testing.T, outcomes []*grid.Outcome, kind reprisev1.ReservationEvent_Kind) (count int) {
	for _, outcome := range outcomes {
		records, err := record.Decode(outcome.Records)
		must(t, err)
		for _, r := range records {
			if r.GetReservation().GetKind() == kind {
				count++
			}
		}
	}
	return count
}

// blank returns a lane in which the input with that ordinal does nothing.
func blank(lane []epoch, ordinal uint64) []epoch {
	lane = slices.Clone(lane)
	for i := range lane {
		if n := uint64(len(lane[i].inputs)); ordinal > n {
			ordinal -= n
			continue
		}
		lane[i].inputs = slices.Clone(lane[i].inputs)
		lane[i].inputs[ordinal-1] = model.Input{Kind: model.KindControl}
		break
	}
	return lane
}

// playCharging is playLane that also returns what each project had used before each epoch. Not every refund has a record that would show it.
func playCharging(lane []epoch, before func(*driver)) (outcomes []*grid.Outcome, used []int64) {
	outcomes = playLane(lane, func(d *driver) {
		before(d)
		for _, u := range d.Query(&journalpb.Query{Kind: &journalpb.Query_Usage{}}).Usage {
			used = append(used, u.Used)
		}
	})
	return outcomes, used
}

func TestDeletingAFaultChangesNoOutsider(t *testing.T) {
	var faults, compared, joined, heirs, moves, offers int
	tried := slices.Concat(onceFailed, onceMislabelled, []uint64{onceForgotten})
	for seed := range uint64(*seeds) {
		if tried = append(tried, *firstSeed+seed); seed%2 == 0 {
			tried = append(tried, withLeases+*firstSeed+seed)
		} else if seed%4 == 1 {
			tried = append(tried, withOperators+*firstSeed+seed)
		} else {
			tried = append(tried, withQueue+*firstSeed+seed)
		}
	}
	for _, seed := range tried {
		lane, underRules := randomLane(seed), rulesFor(seed)
		with, charged := playCharging(lane, underRules)
		moves += countOf(t, with, reprisev1.ReservationEvent_KIND_MOVED)
		offers += countOf(t, with, reprisev1.ReservationEvent_KIND_OFFERED)
		for id, f := range faultsOf(with) {
			var without []*grid.Outcome
			var wouldCharge []int64
			if f.Reason == reprisev1.Reason_REASON_DEVICE_CRASH {
				without, wouldCharge = playCharging(blank(lane, id), underRules)
			} else {
				without, wouldCharge = playCharging(lane, func(d *driver) {
					underRules(d)
					d.Omit(id)
				})
			}
			if !slices.Equal(charged, wouldCharge) {
				t.Fatalf("seed %d: %v changed what a project has used", seed, f)
			}
			n, leaked := leaks(t, id, with, without)
			if len(leaked) > 0 {
				t.Fatalf("seed %d: %v changed %v", seed, f, leaked)
			}
			faults, compared, joined, heirs = faults+1, compared+n, joined+len(f.Joined), heirs+len(f.Heirs)
		}
	}
	t.Logf("%d faults, %d comparisons, %d joined, %d heirs, %d moves, %d offers", faults, compared, joined, heirs, moves, offers)
	if min(faults, compared, joined, heirs, moves) < 5**seeds || offers < *seeds/2 {
		t.Error("the lanes are too tame to show anything")
	}
}

// The plants are the two obvious designs: a fault itself hands the windows that
// it revokes to the calendar, or to the spare time.
func TestFaultAwareCalendarsAreCaught(t *testing.T) {
	for name, handOver := range map[string]func(*journalpb.ReservationSet) *journalpb.Request{
		"calendar": func(set *journalpb.ReservationSet) *journalpb.Request {
			return &journalpb.Request{Kind: &journalpb.Request_Release{Release: set}}
		},
		"spare time": func(set *journalpb.ReservationSet) *journalpb.Request {
			return &journalpb.Request{Kind: &journalpb.Request_Forfeit{Forfeit: set}}
		},
	} {
		var faults, caught int
		for seed := range uint64(max(*seeds/10, 4)) {
			lane := randomLane(seed)
			with := playAware(t, lane, 0, handOver)
			for id := range faultsOf(with) {
				faults++
				if _, leaked := leaks(t, id, with, playAware(t, lane, id, handOver)); len(leaked) > 0 {
					caught++
				}
			}
		}
		t.Logf("%s: %d of %d faults reached an outsider", name, caught, faults)
		if caught == 0 {
			t.Errorf("%s: no leak was seen", name)
		}
	}
}

func playAware(t *testing.T, lane []epoch, omit uint64, handOver func(*journalpb.ReservationSet) *journalpb.Request) (outcomes []*grid.Outcome) {
	d := newDriver()
	d.Omit(omit)
	for _, e := range lane {
		d.apply(e.inputs...)
		outcome := d.seal(e.after)
		outcomes = append(outcomes, outcome)
		for _, in := range outcome.Decisions {
			for _, decision := range decisionsOf(t, in) {
				if revoked := decision.GetFault().GetRevoked(); len(revoked) > 0 {
					d.ApplyUnstamped(new(requests(in.Cell, handOver(&journalpb.ReservationSet{Ids: revoked}))))
				}
			}
		}
	}
	return outcomes
}

func TestSavingAndAskingChangeNothing(t *testing.T) {
	tier.Long(t)
	for i := range uint64(2**seeds + *seeds/2) {
		seed := i
		if i >= uint64(2**seeds) {
			seed += withQueue
		} else if i >= uint64(*seeds+*seeds/2) {
			seed += withOperators
		} else if i >= uint64(*seeds) {
			seed += withLeases
		}
		lane := randomLane(seed)
		var saves [][]byte
		straight := playLane(lane, func(d *driver) {
			rulesFor(seed)(d)
			d.overlap = t
			saves = append(saves, d.Save())
		})
		for i, outcome := range playLane(lane, func(d *driver) {
			rulesFor(seed)(d)
			askEverything(d.Grid)
			if d.reload(t); !bytes.Equal(d.Save(), saves[d.Epoch()]) {
				t.Fatalf("seed %d: the state of epoch %d differs", seed, d.Epoch())
			}
		}) {
			if !bytes.Equal(outcome.Records, straight[i].Records) || !maps.EqualFunc(views(t, outcome), views(t, straight[i]), bytes.Equal) {
				t.Fatalf("seed %d: epoch %d differs", seed, i+1)
			}
		}
	}
}

func askEverything(g *grid.Grid) {
	g.Agents()
	for _, viewer := range []string{"", "ada"} {
		g.Query(&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Jobs{}})
		g.Query(&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Devices{}})
		g.Query(&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Reservations{}})
		g.Query(&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Faults{}})
		g.Query(&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Usage{}})
		g.Query(&journalpb.Query{Viewer: viewer, Kind: &journalpb.Query_Shares{}})
	}
}

// An agent that follows the changes has the whole schedule, with no overlap and nothing near on a device that is down.
func TestSchedulesAddUp(t *testing.T) {
	checkSchedules(t, 1, math.MaxInt64) // a fault revoked every window then
	checkSchedules(t, model.Semantics, grid.Near)
}

// checkSchedules allows a window on a device that is down only if it starts that far ahead.
func checkSchedules(t *testing.T, semantics uint32, far model.Time) {
	byPlace := func(a, b *journalpb.Window) int {
		return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Start, b.Start))
	}
	for seed := range uint64(*seeds) {
		d, known := newDriver(), map[uint32][]*journalpb.Window{}
		d.semantics = semantics
		for _, e := range randomLane(seed) {
			d.apply(e.inputs...)
			for _, change := range d.seal(e.after).Schedules {
				known[change.Agent] = append(slices.DeleteFunc(known[change.Agent], func(w *journalpb.Window) bool {
					same := func(r *journalpb.Window) bool { return r.Cell == w.Cell && r.Id == w.Id }
					moved := func(r *journalpb.Window) bool {
						return same(r) && r.Device == w.Device && r.Start < w.Start && r.End-r.Start == w.End-w.Start
					}
					return slices.ContainsFunc(change.Removed, same) || slices.ContainsFunc(change.Added, moved)
				}), change.Added...)
			}
			for _, agent := range d.Agents() {
				whole := d.Schedule(agent.Node)
				windows := slices.SortedFunc(slices.Values(known[whole.Agent]), byPlace)
				windows = slices.DeleteFunc(windows, func(w *journalpb.Window) bool { return model.Time(w.End) <= d.now })
				if !slices.EqualFunc(windows, whole.Added, func(a, b *journalpb.Window) bool { return proto.Equal(a, b) }) {
					t.Fatalf("seed %d, epoch %d: the changes give\n%v, not\n%v", seed, d.Epoch(), windows, whole.Added)
				}
				for i, w := range windows {
					if !slices.Contains(agent.Up, w.Device) && model.Time(w.Start)-d.now < far || i > 0 && windows[i-1].Device == w.Device && windows[i-1].End > w.Start {
						t.Fatalf("seed %d, epoch %d: %v cannot be honoured", seed, d.Epoch(), w)
					}
				}
			}
		}
	}
}

func FuzzApply(f *testing.F) {
	lane := randomLane(2)[:40]
	for _, e := range lane {
		for _, in := range e.inputs {
			f.Add(in.Kind == model.KindControl, in.Source, in.Body)
		}
	}
	saved := savedAfter(lane)
	f.Fuzz(func(t *testing.T, isControl bool, source uint64, body []byte) {
		g, err := grid.Load(saved)
		must(t, err)
		d, in := &driver{Grid: g}, model.Input{Kind: model.KindCrossing, Source: source, Body: body}
		if isControl {
			in.Kind = model.KindControl
		}
		d.overlap = t
		d.apply(in, in)
		d.seal(0)
		askEverything(d.Grid)
		d.reload(t)
	})
}

func savedAfter(lane []epoch) (saved []byte) {
	playLane(lane, func(d *driver) { saved = d.Save() })
	return saved
}

func FuzzLoad(f *testing.F) {
	saved := savedAfter(randomLane(2)[:40])
	f.Add(saved)
	f.Add(saved[:len(saved)/2])
	f.Fuzz(func(_ *testing.T, saved []byte) {
		if g, err := grid.Load(saved); err == nil {
			askEverything(g)
			g.Save()
		}
	})
}
