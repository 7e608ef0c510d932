package grid_test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/study"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// mixer adds every other kind of input to a generator's. It watches a grid, so that its inputs name what exists.
type mixer struct {
	*generator
	epoch model.Epoch
	// known has the latest word on each job, and ids names them all, oldest first.
	known map[uint64]*reprisev1.Job
	ids   []uint64
	// windows are those that have been granted, and released is the device on which one was last given up.
	windows  []*reprisev1.ReservationEvent
	released string
	turns    []*reprisev1.Placement
	answers  []model.Input
	// zeal is how often each source of inputs is drawn. A lane that leaves some out goes further with the others.
	zeal []int
	// vouched leaves out wrong sends, which only semantics 3 let take effect.
	vouched bool
}

func newMixer(seed uint64) *mixer {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 4)), lastID: map[model.CellID]uint64{}}
	g.leases, g.operators, g.stretch = g.Rand, g.Rand, pick[model.Time](g, 1, 50, 200, 4000, 4000)
	m := &mixer{generator: g, known: map[uint64]*reprisev1.Job{}}
	for range m.sources() {
		m.zeal = append(m.zeal, pick(g, 0, 1, 2, 4))
	}
	return m
}

func (m *mixer) sources() []func() []model.Input {
	one := func(draw func() model.Input) func() []model.Input {
		return func() []model.Input { return []model.Input{draw()} }
	}
	return []func() []model.Input{
		one(m.input), one(m.input), one(m.submission), one(m.ending), one(m.booking), one(m.booking), one(m.release), one(m.amendment), one(m.runnerReport),
		one(m.trouble), one(m.administration), one(m.lateRequest), one(m.holding),
		func() []model.Input { return m.addLeaseInputs(nil, uint64(m.epoch)) },
		func() []model.Input { return m.addOperatorInputs(nil, uint64(m.epoch)) },
		func() []model.Input { return m.addQueueInputs(m.generator, nil) },
	}
}

// holding has agents state their terms, go unheard, drain, hand over, and be claimed from.
func (m *mixer) holding() model.Input {
	provider := m.IntN(providerCount)
	holder, terms := agentSource(provider+1, m.incarnations[provider]), &journalpb.Terms{StopsWithin: int64(pick(m.generator, 0, 5000*ms)), MayNotStop: m.IntN(8) == 0}
	devices := deviceNames(providerName(provider), devicesEach)
	switch m.IntN(8) {
	case 0:
		return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_AgentQuiet{AgentQuiet: &journalpb.AgentQuiet{Incarnation: holder}}})
	case 1:
		drain := &journalpb.AgentDrain{Incarnation: holder, Lasts: int64(pick(m.generator, 0, 60_000*ms)), ForSuccessor: m.IntN(2) == 0}
		return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_AgentDrain{AgentDrain: drain}})
	case 2:
		handover := &journalpb.Handover{Devices: devices[m.IntN(2):], Through: int64(m.now - 20*ms)}
		for _, w := range m.windows[max(len(m.windows)-8, 0):] {
			cell := model.CellOf(model.JobID(w.Job), int(w.Part), lanes)
			handover.Windows = append(handover.Windows, &journalpb.HandedWindow{Cell: uint64(cell), Id: w.Id, NextCommand: m.Uint64N(3), IdleSince: int64(m.now - 50*ms)})
		}
		return control(holder, &journalpb.Control{Kind: &journalpb.Control_Handover{Handover: handover}})
	case 3:
		start := &journalpb.AgentStart{Provider: providerName(provider), Terms: terms, Claim: &journalpb.Claim{Incarnation: holder}}
		if m.IntN(2) == 0 {
			start.Predecessor = &journalpb.Started{Incarnation: holder}
			m.incarnations[provider]++
		}
		return agentSays(holder+1, start, devices)
	case 4:
		m.incarnations[provider]++
		return agentSays(holder+1, &journalpb.AgentStart{Provider: providerName(provider), Terms: terms}, devices)
	}
	return control(holder, &journalpb.Control{Kind: &journalpb.Control_Heard{Heard: &journalpb.Heard{Epoch: uint64(m.epoch), Terms: terms}}})
}

// next returns an epoch's inputs and its seal, which has no semantics yet.
func (m *mixer) next() ([]model.Input, model.Seal) {
	after := pick[model.Time](m.generator, 1, 1, 4, 10, 10, 30, 80) * ms
	if m.IntN(10) == 0 {
		after *= max(m.stretch/2, 1)
	} else if m.IntN(60) == 0 {
		after = pick[model.Time](m.generator, 1100, 11_000, 700_000, 200_000_000) * ms
	}
	m.now += after
	inputs := m.answers
	if m.answers = nil; m.epoch == 0 {
		for i := range providerCount {
			inputs = append(inputs, agentStart(agentSource(i+1, 0), providerName(i), devicesEach))
		}
	}
	for _, id := range m.open() {
		if m.known[id].Setback != reprisev1.Setback_SETBACK_UNSPECIFIED && m.IntN(20) == 0 {
			inputs = append(inputs, confirms(id, m.IntN(4) == 0))
		}
	}
	if len(m.open()) < 6 {
		inputs = append(inputs, m.submission())
	}
	for i, source := range m.sources() {
		if m.epoch > 0 && m.IntN(5) < m.zeal[i] {
			inputs = slices.Insert(inputs, m.IntN(len(inputs)+1), source()...)
		}
	}
	m.epoch++
	return inputs, model.Seal{
		Epoch: m.epoch, Time: m.now, Lanes: lanes, Chained: m.epoch - min(m.epoch, pick[model.Epoch](m.generator, 1, 1, 40)),
		Checkpoint: m.IntN(8) == 0, Doubted: m.IntN(30) == 0, Leapt: m.epoch%5 == 0,
	}
}

func (m *mixer) watch(outcome *grid.Outcome) {
	for _, job := range outcome.Jobs {
		if m.known[job.Id] == nil {
			m.ids = append(m.ids, job.Id)
		}
		m.known[job.Id], m.jobs = job, max(m.jobs, int(job.Id))
	}
	records, _ := record.Decode(outcome.Records) // the grid has just encoded them
	for _, r := range records {
		if event := r.GetReservation(); event.GetKind() == reprisev1.ReservationEvent_KIND_GRANTED {
			m.windows = append(m.windows, event)
		} else if turn := r.GetAct().GetPlacement(); turn != nil && turn.Ended == "" {
			m.turns = append(m.turns, turn)
		}
	}
	m.answers = slices.Concat(acceptOffers(outcome), receiptsOf(outcome), abortsOf(outcome))
}

// abortsOf returns the requests that hand back an epoch's aborts, and some that answer a loss.
func abortsOf(outcome *grid.Outcome) (answers []model.Input) {
	for _, in := range outcome.Decisions {
		var all journalpb.Decisions
		_ = proto.Unmarshal(in.Body, &all) // the grid has just encoded it
		for _, decision := range all.Decisions {
			if abort := decision.GetFault().GetAbort(); abort != nil {
				answers = append(answers, requests(in.Cell, &journalpb.Request{Kind: &journalpb.Request_Abort{Abort: abort}}))
			} else if until := decision.GetLost(); until != 0 && in.Cell.Job()%3 == 0 {
				answers = append(answers, requests(in.Cell, &journalpb.Request{Kind: &journalpb.Request_Slept{Slept: until}}))
			}
		}
	}
	return answers
}

func (m *mixer) open() []uint64 {
	return slices.DeleteFunc(slices.Clone(m.ids), func(id uint64) bool { return m.known[id].EndEpoch != 0 })
}

// job returns one that has usually not ended.
func (m *mixer) job() *reprisev1.Job {
	ids := m.open()
	if len(ids) == 0 || m.IntN(6) == 0 {
		ids = m.ids
	}
	if len(ids) == 0 {
		return &reprisev1.Job{Id: 1, Owner: "ada", Spec: new(reprisev1.JobSpec)}
	}
	return m.known[pick(m.generator, ids...)]
}

func (m *mixer) cell() model.CellID {
	job := m.job()
	return model.CellOf(model.JobID(job.Id), m.IntN(max(int(job.Spec.Parts), 1)), lanes)
}

func (m *mixer) user() string { return pick(m.generator, "ada", "ada", "bob", "cy") }

func (m *mixer) asked(c *journalpb.Control) model.Input {
	c.Author = &reprisev1.Author{Operator: m.IntN(4) == 0}
	return control(journalSource, c)
}

func (m *mixer) submission() model.Input {
	g, earlier := m.generator, m.job()
	owner, spec := m.user(), &reprisev1.JobSpec{
		Parts: pick[uint32](g, 1, 1, 1, 2), OnFault: reprisev1.OnFault(m.IntN(3)), Group: pick(g, "", "g"), Project: pick(g, "", "", "", "", "x"),
		Allow: []string{"*"}, SharedWith: pick(g, nil, []string{"bob", "project:x"}), Hold: m.IntN(8) == 0, NoFreedTime: m.IntN(6) == 0,
		ArgsJson: pick(g, "", `{"a":1}`, `{"a":"`+strings.Repeat("x", 2000)+`"}`),
	}
	service := slices.IndexFunc(m.open(), func(id uint64) bool { return m.known[id].Spec.Serves == "db" })
	switch n := m.IntN(10); {
	case n < 2 && service >= 0:
		old := m.known[m.open()[service]]
		owner, spec.Serves, spec.Replaces = old.Owner, "db", old.Id
	case n < 2:
		spec.Serves = "db"
	case n < 7 && service >= 0:
		spec.Links = []string{"db"}
	case n == 9:
		spec.Hosting = &reprisev1.Hosting{Environment: "python", Cores: 1 + m.Uint32N(2)}
	}
	switch n := m.IntN(12); {
	case spec.Serves != "":
	case n < 3:
		owner, spec.After, spec.AfterAny = earlier.Owner, []uint64{earlier.Id}, n > 0
	case n < 5:
		spec.Array = &reprisev1.Array{Size: 1 + m.Uint32N(4), AtOnce: m.Uint32N(3), Retries: m.Uint32N(2)}
		if n == 4 && m.IntN(2) == 0 {
			owner, spec.After, spec.AfterAny = earlier.Owner, []uint64{earlier.Id}, true
		}
	case n < 6 && m.IntN(3) == 0:
		spec.Schedule = &reprisev1.Timetable{Overlap: m.IntN(4) == 0, GraceSeconds: 2}
	}
	var c journalpb.Control
	_ = proto.Unmarshal(planned(owner, spec).Body, &c) // it has just been encoded
	s := c.GetSubmit()
	if s.RequestId, s.Plan.AwaitsFiles = fmt.Sprint("r", m.IntN(200)), spec.Hosting != nil; spec.After == nil && spec.Array == nil && spec.Schedule == nil {
		s.Plan = nil
	} else if spec.After != nil && earlier.EndEpoch != 0 {
		s.Plan.Given[0], s.Inherits = study.GivenBy(earlier), earlier.Faults
	} else if spec.Schedule != nil {
		s.Plan.Times.Hours, s.Plan.Times.Days, s.Plan.Times.Months = 1, 1<<1, 1<<1 // Only the first hour has times, so that a leap is quick.
	}
	if m.IntN(5) == 0 {
		s.Program = nil
	}
	return m.asked(&c)
}

func (m *mixer) ending() model.Input {
	job := m.job().Id
	switch n := m.IntN(12); {
	case n < 1:
		return m.asked(&journalpb.Control{Kind: &journalpb.Control_Cancel{Cancel: job}})
	case n < 2:
		return m.asked(&journalpb.Control{Kind: &journalpb.Control_Finish{Finish: job}})
	case n < 4:
		return m.asked(&journalpb.Control{Kind: &journalpb.Control_Release{Release: job}})
	case n < 5:
		return crashes(job)
	}
	return requests(m.cell(), ended(pick(m.generator, stateSucceeded, stateSucceeded, stateFailed, reprisev1.JobState_JOB_STATE_TERMINATED), []byte("result")))
}

// booking often asks for the device on which time has just been freed.
func (m *mixer) booking() model.Input {
	cell := m.cell()
	b := m.book(cell)
	if m.IntN(3) > 0 {
		b.Device = cmp.Or(m.released, "p0/0")
	}
	b.Awaited, b.MayAwait, b.Timely, b.AtLeast = m.IntN(4) == 0, m.IntN(2) == 0, true, pick(m.generator, 0, 0, b.Duration/4)
	return requests(cell, &journalpb.Request{Kind: &journalpb.Request_Book{Book: b}})
}

// release gives up a window that is open, if there is one.
func (m *mixer) release() model.Input {
	m.windows = slices.DeleteFunc(m.windows, func(w *reprisev1.ReservationEvent) bool { return w.End <= int64(m.now) })
	if len(m.windows) == 0 {
		return m.booking()
	}
	at := slices.IndexFunc(m.windows, func(w *reprisev1.ReservationEvent) bool { return w.Start <= int64(m.now) })
	if at < 0 {
		at = m.IntN(len(m.windows))
	}
	w := m.windows[at]
	m.windows, m.released = slices.Delete(m.windows, at, at+1), w.Device
	return requests(model.CellOf(model.JobID(w.Job), int(w.Part), lanes),
		&journalpb.Request{Kind: &journalpb.Request_Release{Release: &journalpb.ReservationSet{Ids: []uint64{w.Id}, At: int64(m.now)}}})
}

func (m *mixer) lateRequest() model.Input {
	cell := m.cell()
	return requests(cell, pick(m.generator, m.request(cell), m.laterRequest(cell, m.lastID[cell]),
		&journalpb.Request{Kind: &journalpb.Request_Borrow{Borrow: true}},
		&journalpb.Request{Kind: &journalpb.Request_Waits{Waits: &journalpb.Waits{Ids: []uint64{m.lastID[cell]}, Over: m.IntN(3) == 0}}},
		&journalpb.Request{Kind: &journalpb.Request_Used{Used: &journalpb.Used{Device: m.device(0), Settings: pick(m.generator, "", "{}")}}},
	))
}

func (m *mixer) amendment() model.Input {
	job, change := m.job(), pick(m.generator,
		&reprisev1.AmendJobRequest{Hold: new(m.IntN(2) == 0)}, &reprisev1.AmendJobRequest{Tags: map[string]string{m.user(): "x"}},
		&reprisev1.AmendJobRequest{ReadableBy: []string{m.user()}}, &reprisev1.AmendJobRequest{Unshare: []string{"bob"}},
	)
	if m.IntN(6) == 0 {
		return m.asked(&journalpb.Control{Kind: &journalpb.Control_Share{Share: &journalpb.Share{Job: job.Id, With: []string{m.user()}}}})
	}
	a := grid.AmendmentOf(job, change)
	if job.Spec.Array != nil || job.Spec.Schedule != nil {
		a.Cover = &journalpb.Cover{Change: change}
	}
	return m.asked(&journalpb.Control{Kind: &journalpb.Control_Amendment{Amendment: a}})
}

func (m *mixer) runnerReport() model.Input {
	report := &journalpb.RunnerReport{Leaving: m.IntN(20) == 0, Offer: &journalpb.RunnerOffer{
		Node: uint32(model.NodeOf(model.Runner, 1+m.IntN(2))), SecretHash: []byte{byte(m.epoch / 50)}, Cores: 2,
		Environments: []*journalpb.RunnerEnvironment{{Name: "python", Kind: "a"}},
	}}
	for _, turn := range m.turns[max(len(m.turns)-m.IntN(3), 0):] {
		report.Turns = append(report.Turns, &journalpb.TurnReport{
			Job: turn.Job, Turn: turn.Turn, Progressed: m.IntN(2) == 0, Over: m.IntN(3) == 0, Crash: pick(m.generator, "", "it crashed"),
		})
	}
	return control(journalSource, &journalpb.Control{Kind: &journalpb.Control_Runner{Runner: report}})
}

// trouble is mostly load, and now and then a loss or a wrong copy.
func (m *mixer) trouble() model.Input {
	g, c, cell := m.generator, new(journalpb.Control), m.cell()
	switch n := m.IntN(60); {
	case n < 1:
		c.Kind = &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: []uint32{m.Uint32N(lanes + 1)}, Draw: m.Uint64(), Aligned: m.IntN(2) == 0}}
	case n < 2:
		c.Kind = &journalpb.Control_RemovedAgents{RemovedAgents: &journalpb.RemovedAgents{Nodes: []uint32{uint32(model.NodeOf(model.Agent, 2))}}}
	case n < 5:
		return agentRestart(agentSource(pick(g, 2, 3), m.incarnations[1]), providerName(1), devicesEach)
	case n < 8:
		return control(model.SourceOf(model.NodeOf(model.Worker, 1), 1), &journalpb.Control{Kind: &journalpb.Control_Shed{Shed: &journalpb.Shed{Job: uint64(cell.Job())}}})
	case n < 12:
		send := &journalpb.WrongSend{Kind: journalpb.WrongSend_Kind(m.IntN(3)), Cell: uint64(cell), Epoch: uint64(m.epoch), To: pick(g, 0, uint64(m.cell()))}
		c.Kind = &journalpb.Control_Divergence{Divergence: &journalpb.Divergence{Cell: uint64(cell), Sends: pick(g, nil, []*journalpb.WrongSend{send})}}
		if m.vouched {
			c.GetDivergence().Sends = nil
		}
	case n < 20:
		c.Kind = &journalpb.Control_Room{Room: pick[int64](g, 60<<10, 200<<10, 1<<30)}
	case n < 30:
		c.Kind = &journalpb.Control_Steer{Steer: &journalpb.Steer{Passes: []uint32{pick[uint32](g, 0, 2, 1<<31), m.Uint32N(2)}}}
	default:
		some := func() []string { return pick(g, nil, nil, nil, nil, []string{pick(g, "bob", "cy")}) }
		c.Kind = &journalpb.Control_Overload{Overload: &journalpb.Overload{
			Ceilings: []*journalpb.Overload_Ceiling{{Cell: uint64(cell), Millicores: 100}}, Owners: some(), Backlogged: some(), Full: some(),
		}}
	}
	return control(journalSource, c)
}

func (m *mixer) administration() model.Input {
	g, user := m.generator, m.user()
	hash := sha256.Sum256([]byte(user))
	token := &journalpb.Token{Id: fmt.Sprint(user, m.IntN(3)), User: user, Hash: hash[:], Expires: int64(m.now + 5000*ms)}
	login := proto.CloneOf(token)
	login.Id, login.Login = "login "+token.Id, &journalpb.Login{Revision: 1 + m.Uint64N(2)}
	person := &journalpb.Person{User: user, Issuer: "issuer", Subject: user, Projects: pick(g, nil, []string{"x"})}
	return m.asked(pick(g,
		&journalpb.Control{Kind: &journalpb.Control_GrantToken{GrantToken: token}},
		&journalpb.Control{Kind: &journalpb.Control_RevokeToken{RevokeToken: token.Id}},
		&journalpb.Control{Kind: &journalpb.Control_Login{Login: &journalpb.LoginStep{Token: login, Person: person, HoldsName: true}}},
		&journalpb.Control{Kind: &journalpb.Control_ForgetUser{ForgetUser: user}},
		&journalpb.Control{Kind: &journalpb.Control_FreeName{FreeName: user}},
		&journalpb.Control{Kind: &journalpb.Control_Horizon{Horizon: &journalpb.HorizonMove{Epoch: uint64(m.epoch / 2), ByRetention: m.IntN(2) == 0}}},
		&journalpb.Control{Kind: &journalpb.Control_Retention{Retention: &journalpb.Retention{Period: int64(1000 * ms)}}},
		&journalpb.Control{Kind: &journalpb.Control_Collected{Collected: uint64(m.epoch - 1)}},
		&journalpb.Control{Kind: &journalpb.Control_ChangeTopology{ChangeTopology: "add"}},
		&journalpb.Control{Kind: &journalpb.Control_ControlDevice{ControlDevice: "p0/0"}},
		&journalpb.Control{Kind: &journalpb.Control_Quota{Quota: &journalpb.Quota{
			Project: pick(g, "x", user), Members: []string{user}, Allowance: int64(2000 * ms * m.stretch), Period: int64(pick[model.Time](g, 0, 300, 900) * ms * m.stretch),
		}}},
	))
}
