// Package journaltest makes journals for tests. It runs the real grid and cells
// in memory, with simple devices, and lets every input arrive a seeded, random
// time late. One seed and one series of calls give one journal.
package journaltest

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/shard"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/core/stored"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

const (
	// EpochLength is the time between seals.
	EpochLength = model.Time(10 * time.Millisecond)
	startTime   = model.Time(1_800_000_000 * time.Second)
	// roundsPerEpoch is how many crossings in a row can be sent and arrive within one epoch.
	roundsPerEpoch = 4
)

// Journal is a small cluster and its history. It implements history.Source.
// Reading may be concurrent, but not with a call that adds to it.
type Journal struct {
	// CheckpointEvery is the number of epochs between checkpoints.
	CheckpointEvery model.Epoch
	// Lateness is the chance that an input misses each of its chances to arrive.
	Lateness float64
	// ResultsPerEpoch is how many results each open window gives without being asked.
	ResultsPerEpoch int
	// SampleBytes of spaces pad each outcome of a command.
	SampleBytes int
	// SlowShots are further shots that each streamed command gives first, one in each epoch. Each is padded with ShotBytes of spaces.
	SlowShots, ShotBytes int
	// ClosesWithAnOutcome has agents close a window in the same input as an outcome of its last 50 ms.
	ClosesWithAnOutcome bool
	// Endless, if set, is the text of the commands that run for as long as their window lasts.
	Endless string
	// Refused, if set, is the text of the commands that devices answer with an error.
	Refused string
	// Drifts has agents report new settings for each command, after every two slow shots, and during a command that says "long".
	Drifts bool
	// Rules are those of the next seal, and of the programs that are compiled from now on.
	Rules rules.Set
	// Observe, if set, sees what the grid decides in each epoch.
	Observe func(*grid.Outcome)

	// Lanes is the history, from the control lane. Tests may tamper with it.
	Lanes []*Lane
	// EpochHashes holds the hash of each epoch, from epoch 0.
	EpochHashes []model.Hash
	// Blocks is the telemetry cache.
	Blocks      map[model.CellDigest][]byte
	Divergences []*journalpb.Divergence

	// Grid is the live grid, for queries.
	Grid *grid.Grid
	// Jobs and Faults hold the latest word on each.
	Jobs   map[model.JobID]*reprisev1.Job
	Faults map[uint64]*reprisev1.Fault
	// Replies are those that cells have sent to clients and agents.
	Replies []*meshpb.Output

	time        model.Time
	forgotten   model.Epoch
	random      *rand.Rand
	programs    *cell.Programs
	compiled    map[string]*journalpb.Program
	checkpoints []model.Epoch
	controls    []model.Input
	submissions model.JobID
	clientSeqs  map[model.CellID]uint64
	agents      []*agent
}

// Lane is the history of one lane.
type Lane struct {
	// Epochs holds the inputs of each epoch, from epoch 0. A seal comes last, and a marker first.
	Epochs [][]model.Input
	// Digests holds the digests of each epoch, from epoch 0.
	Digests [][]model.CellDigest

	after  model.Epoch
	shards []*liveShard
	// travelling are the inputs on their way to the lane.
	travelling []model.Input
}

// liveShard is a shard's cells, and the sink of what they do. The grid's has no set.
type liveShard struct {
	journal     *Journal
	set         *shard.Set
	checkpoints map[model.Epoch]*journalpb.ShardCheckpoint
}

// New returns an empty journal with that many data lanes.
func New(seed uint64, lanes int) *Journal {
	j := &Journal{
		CheckpointEvery: 50, Lateness: 0.3, EpochHashes: make([]model.Hash, 1), Blocks: map[model.CellDigest][]byte{},
		Rules: rules.Latest(), time: startTime,
		Grid: grid.New(), Jobs: map[model.JobID]*reprisev1.Job{}, Faults: map[uint64]*reprisev1.Fault{},
		random: rand.New(rand.NewPCG(seed, 0)), programs: new(cell.Programs),
		compiled: map[string]*journalpb.Program{}, clientSeqs: map[model.CellID]uint64{},
	}
	for range 1 + lanes {
		j.AddLane()
	}
	return j
}

// AddLane adds a lane, which takes part from the next epoch.
func (j *Journal) AddLane() {
	lane := &Lane{after: j.Epoch(), Epochs: make([][]model.Input, j.Epoch()+1), Digests: make([][]model.CellDigest, j.Epoch()+1)}
	for range model.LaneID(len(j.Lanes)).Shards() {
		s := &liveShard{journal: j, checkpoints: map[model.Epoch]*journalpb.ShardCheckpoint{}}
		if len(j.Lanes) > 0 {
			s.set = shard.New(j.programs, s)
		}
		lane.shards = append(lane.shards, s)
	}
	j.Lanes = append(j.Lanes, lane)
}

// Epoch returns the latest epoch.
func (j *Journal) Epoch() model.Epoch { return model.Epoch(len(j.EpochHashes) - 1) }

// Now returns the time of the latest epoch.
func (j *Journal) Now() model.Time { return j.time }

// Control puts a journal node's input into the next epoch.
func (j *Journal) Control(control *journalpb.Control) {
	j.controls = append(j.controls, model.Input{
		Kind: model.KindControl, Source: model.SourceOf(model.NodeOf(model.Journal, 1), 1), Body: model.Marshal(control),
	})
}

// Submit compiles a program, and starts it as a job in the next epoch.
func (j *Journal) Submit(owner, source string, spec *reprisev1.JobSpec) (model.JobID, error) {
	program := j.compiled[source]
	if program == nil {
		var err error
		if program, _, err = cell.CompileUnder(j.Rules, "job.star", []byte(source)); err != nil {
			return 0, err
		}
		j.compiled[source] = program
	}
	j.Control(&journalpb.Control{Kind: &journalpb.Control_Submit{Submit: &journalpb.Submit{
		Owner: owner, Spec: spec, ProgramHash: starts.ProgramHash(program), Program: program,
	}}})
	j.submissions++
	return j.submissions, nil
}

// Send sends a client message to a part of a job that has been admitted.
func (j *Journal) Send(job model.JobID, part int, item model.Item) {
	id := model.CellOf(job, part, int(j.Jobs[job].Lanes))
	j.clientSeqs[id]++
	j.travel(model.Input{Kind: model.KindClient, Cell: id, Source: model.SessionAddress(0), Seq: j.clientSeqs[id], Body: item.Append(nil)})
}

// Offer sends an input to the lane of its cell.
func (j *Journal) Offer(in model.Input) { j.travel(in) }

func (j *Journal) travel(in model.Input) {
	lane := j.Lanes[in.Cell.Lane()]
	lane.travelling = append(lane.travelling, in)
}

// arrivals takes some of the inputs that are on their way to a lane, each stream in order.
func (j *Journal) arrivals(lane *Lane) (arrived []model.Input) {
	late := map[uint64]bool{}
	lane.travelling = slices.DeleteFunc(lane.travelling, func(in model.Input) bool {
		isLate, decided := late[in.Source]
		if !decided {
			isLate = j.random.Float64() < j.Lateness
			late[in.Source] = isLate
		}
		if !isLate {
			arrived = append(arrived, in)
		}
		return !isLate
	})
	return arrived
}

// asEntry marks the crossings that are followed, as a lane's leader would.
func asEntry(inputs []model.Input, inForce rules.Set) []model.Input {
	later := map[model.CellID]bool{}
	for i := range slices.Backward(inputs) {
		if in := &inputs[i]; in.BetweenParts() && inForce.GathersCrossings() {
			in.Followed, later[in.Cell] = later[in.Cell], true
		}
	}
	return inputs
}

// Run adds that many epochs.
func (j *Journal) Run(epochs int) {
	for range epochs {
		j.Step(j.time+EpochLength, j.CheckpointEvery > 0 && (j.Epoch()+1)%j.CheckpointEvery == 0)
	}
}

// Busy reports whether any input is on its way.
func (j *Journal) Busy() bool {
	return len(j.controls) > 0 || slices.ContainsFunc(j.Lanes, func(lane *Lane) bool { return len(lane.travelling) > 0 })
}

// Wake returns the earliest time that a cell waits for, or the end of time.
func (j *Journal) Wake() model.Time {
	wake := model.Time(math.MaxInt64)
	for _, lane := range j.Lanes[1:] {
		for _, s := range lane.shards {
			wake = min(wake, cmp.Or(s.set.Wake(), wake))
		}
	}
	return wake
}

// Forget drops the inputs, records and checkpoints so far, so that a long run fits into memory.
func (j *Journal) Forget() {
	for _, lane := range j.Lanes {
		clear(lane.Epochs[j.forgotten:])
		clear(lane.Digests[j.forgotten:])
		for _, s := range lane.shards {
			clear(s.checkpoints)
		}
	}
	j.forgotten, j.checkpoints, j.Blocks = j.Epoch(), nil, map[model.CellDigest][]byte{}
}

// Step adds one epoch, at a later time of the caller's choosing.
func (j *Journal) Step(at model.Time, checkpoint bool) {
	j.time = at
	previous := j.EpochHashes[j.Epoch()]
	j.EpochHashes = append(j.EpochHashes, model.Hash{})
	epoch := j.Epoch()
	seal := model.Seal{Epoch: epoch, Time: at, Lanes: len(j.Lanes) - 1, Semantics: j.Rules.Version(), Checkpoint: checkpoint}
	for _, lane := range j.Lanes {
		lane.Epochs, lane.Digests = append(lane.Epochs, nil), append(lane.Digests, nil)
	}
	j.runCells(seal, j.runGrid(seal))
	if seal.Checkpoint {
		j.saveOutboxes()
	}
	var digests []model.Hash
	for _, lane := range j.Lanes {
		slices.SortFunc(lane.Digests[epoch], model.CompareDigests)
		digests = append(digests, model.LaneDigest(lane.Digests[epoch]))
	}
	j.EpochHashes[epoch] = model.EpochHash(previous, epoch, digests)
}

func (j *Journal) runGrid(seal model.Seal) (decisions []model.Input) {
	control := j.Lanes[model.ControlLane]
	inputs := slices.Concat(j.arrivals(control), j.controls)
	j.controls = nil
	for i := range inputs {
		j.Grid.Apply(&inputs[i])
	}
	control.Epochs[seal.Epoch] = append(inputs, seal.Input(model.KindSeal))
	outcome := j.Grid.Seal(seal)
	if j.Observe != nil {
		j.Observe(outcome)
	}
	if len(outcome.Records) > 0 {
		control.shards[0].Block(model.CellDigest{Epoch: seal.Epoch, Digest: record.Digest(outcome.Records)}, outcome.Records)
	}
	if seal.Checkpoint {
		control.shards[0].Checkpoint(seal.Epoch, shard.State{Stored: stored.Memory(j.Grid.Save())})
	}
	for _, job := range outcome.Jobs {
		j.Jobs[model.JobID(job.Id)] = job
	}
	for _, fault := range outcome.Faults {
		j.Faults[fault.Id] = fault
	}
	for _, schedule := range outcome.Schedules {
		j.agents[model.NodeID(schedule.Agent).Number()-1].update(schedule)
	}
	return outcome.Decisions
}

func (j *Journal) runCells(seal model.Seal, decisions []model.Input) {
	for _, lane := range j.Lanes[1:] {
		j.push(lane, seal.Input(model.KindMarker))
	}
	for _, in := range decisions {
		j.push(j.Lanes[in.Cell.Lane()], in)
	}
	for _, a := range j.agents {
		a.produce()
	}
	for round := range roundsPerEpoch {
		for _, lane := range j.Lanes[1:] {
			for _, in := range asEntry(j.arrivals(lane), rules.Of(seal)) {
				j.push(lane, in)
			}
			for _, s := range lane.shards {
				if round == roundsPerEpoch-1 {
					s.set.End()
				}
				for s.set.Run(1 << 30) {
				}
			}
		}
	}
}

func (j *Journal) push(lane *Lane, in model.Input) {
	lane.Epochs[j.Epoch()] = append(lane.Epochs[j.Epoch()], in)
	shards := lane.shards
	if in.Kind != model.KindMarker {
		shards = shards[in.Cell.Shard():][:1]
	}
	for _, s := range shards {
		if err := s.set.Push(&in); err != nil {
			panic(fmt.Sprintf("journaltest: a shard refused an input: %v", err))
		}
	}
}

func (j *Journal) saveOutboxes() {
	j.checkpoints = append(j.checkpoints, j.Epoch())
	for _, lane := range j.Lanes {
		for _, in := range lane.travelling {
			if source := model.CellID(in.Source); in.Kind == model.KindCrossing {
				checkpoint := j.Lanes[source.Lane()].shards[source.Shard()].checkpoints[j.Epoch()]
				checkpoint.Outbox = in.Append(checkpoint.Outbox)
			}
		}
	}
}

// Corrupt lets alter change the body of one crossing that is on its way, as a
// faulty worker might, and journals the divergence. It reports whether it found
// a crossing for which alter returned a body.
func (j *Journal) Corrupt(alter func(model.Input) []byte) bool {
	for _, lane := range j.Lanes {
		for i, in := range lane.travelling {
			if in.Kind != model.KindCrossing {
				continue
			}
			if body := alter(in); body != nil {
				lane.travelling[i].Body, lane.travelling[i].Check = body, model.Checksum(body)
				source := model.CellID(in.Source)
				d := &journalpb.Divergence{
					Lane: uint32(source.Lane()), Shard: uint32(source.Shard()), Worker: uint32(model.NodeOf(model.Worker, 1)),
					FromEpoch: uint64(in.Epoch), ThroughEpoch: uint64(in.Epoch), Cell: in.Source,
				}
				j.Divergences = append(j.Divergences, d)
				j.Control(&journalpb.Control{Kind: &journalpb.Control_Divergence{Divergence: d}})
				return true
			}
		}
	}
	return false
}

func (s *liveShard) Crossing(in *model.Input, _ bool) {
	sent := *in
	sent.Body = slices.Clone(in.Body)
	s.journal.travel(sent)
}

func (s *liveShard) Output(out *meshpb.Output) {
	if out.Reservation == 0 {
		s.journal.Replies = append(s.journal.Replies, out)
		return
	}
	s.journal.agents[model.NodeID(out.Address).Number()-1].command(out)
}

func (s *liveShard) Block(digest model.CellDigest, records []byte) {
	lane := s.journal.Lanes[digest.Cell.Lane()]
	lane.Digests[digest.Epoch] = append(lane.Digests[digest.Epoch], digest)
	s.journal.Blocks[digest] = slices.Clone(records)
}

func (s *liveShard) Checkpoint(epoch model.Epoch, state shard.State) {
	s.checkpoints[epoch] = &journalpb.ShardCheckpoint{State: state.Bytes()}
}
