package control

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/journal/lane/admission"
	"github.com/reprise-grid/reprise/internal/journal/lane/gate"
	"github.com/reprise-grid/reprise/internal/journal/lane/logbook"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
	"github.com/reprise-grid/reprise/internal/platform/fair"
)

const (
	// weighedAfter its start is chained, the workers' reports and the grid host's count a job.
	weighedAfter = 1500 * time.Millisecond
	// A part's start has about startBytes besides its spec and program, and the part then takes partBytes on a worker, and peerBytes for each other part.
	startBytes, partBytes, peerBytes = 256, 4 << 10, 16
	// A submission may only name its program. One that this leader has not seen is taken to have usualProgram bytes.
	usualProgram = 64 << 10
	// knownPrograms is more than the grid keeps of any that matter for their size.
	knownPrograms = 8192
)

// LiveJobs goes from the grid host to its own replica, with what each owner's live jobs take in a journal node. Neither changes it afterwards.
type LiveJobs fair.Tally

// JobBytes returns about what a journal node holds for a live job, besides its arguments: in two grids, their checkpoints and the catalog.
func JobBytes(spec *reprisev1.JobSpec) int64 {
	const perJob, perPart, perName, copies = 2 << 10, 384, 64, 3
	names := len(spec.GetSharedWith()) + len(spec.GetAllow()) + len(spec.GetLinks())
	return int64(perJob + perPart*int(spec.GetParts()) + perName*names + copies*(proto.Size(spec)-len(spec.GetArgsJson())))
}

// intake charges each job to its owner as it is admitted, and until others report on it. A burst would outrun those reports.
// It is not journaled: a new leader starts with none, which lets in one more burst at most.
type intake struct {
	log     *logbook.Log
	writer  *logbook.Writer
	standby *Standby
	roster  *placement.Roster
	// memoryBytes is the node's budget; 0 means no limit.
	memoryBytes int64
	// lanes counts the data lanes, and checkpointEpoch is that of this term's latest checkpoint.
	lanes           int
	checkpointEpoch model.Epoch
	// room and crowding are the roster's, as of the last tick. Before the first, room is 0.
	room     int64
	crowding []string
	rushes   rushes
	// ran stands in for the chain of hashes while a lane holds that back.
	stall gate.Stall
	ran   model.Epoch

	// charges are in the order of their epochs. The starts of the first chained ones are in no node's memory any more.
	charges []charge
	chained int
	// The sums of the charges.
	starts, cells, jobs fair.Tally
	live                fair.Tally
	programs            map[string]*knownProgram
}

type charge struct {
	owner string
	epoch model.Epoch
	// starts are in journal nodes until the epoch is chained, cells in workers, and job in journal nodes while it lives.
	starts, cells, job int64
	ends               time.Duration
}

type knownProgram struct {
	bytes int
	// brought is to about how many shards it has gone since the checkpoint of that epoch.
	brought int
	since   model.Epoch
}

// price returns what a submission would be charged.
func (in *intake) price(s *journalpb.Submit) charge {
	parts, shards := admission.Parts(s), model.ShardsPerLane*in.lanes
	// One that comes with its program may find the grid unable to keep that, so that every part gets its own.
	program, copies := proto.Size(s.Program), parts
	if s.Program == nil {
		program, copies = usualProgram, min(parts, shards)
		if known := in.programs[string(s.ProgramHash)]; known != nil {
			if program = known.bytes; known.since == in.checkpointEpoch {
				copies = min(parts, max(0, shards-known.brought))
			}
		}
	}
	// The grid refuses a job that would take more.
	starts := min(int64(parts)*int64(startBytes+proto.Size(s.Spec)+proto.Size(s.Loan))+int64(copies)*int64(program), grid.StartBudget)
	return charge{owner: s.Owner, epoch: in.writer.Epoch + 1, starts: starts, cells: starts + int64(parts*(partBytes+parts*peerBytes)), job: JobBytes(s.Spec)}
}

// charge is for a submission that is about to be admitted.
func (in *intake) charge(s *journalpb.Submit) {
	next := in.price(s)
	in.charges = append(in.charges, next)
	in.starts.Add(next.owner, next.starts)
	in.cells.Add(next.owner, next.cells)
	in.jobs.Add(next.owner, next.job)

	known := in.programs[string(s.ProgramHash)]
	if known == nil {
		if in.programs == nil || len(in.programs) >= knownPrograms {
			in.programs = map[string]*knownProgram{}
		}
		known = &knownProgram{bytes: usualProgram}
		in.programs[string(s.ProgramHash)] = known
	}
	if known.since != in.checkpointEpoch {
		known.since, known.brought = in.checkpointEpoch, 0
	}
	if s.Program != nil {
		known.bytes = proto.Size(s.Program)
	} else {
		known.brought += admission.Parts(s)
	}
}

// release ends the charges that have had their time.
func (in *intake) release(chained model.Epoch, now time.Duration) {
	for ; in.chained < len(in.charges) && in.charges[in.chained].epoch <= chained; in.chained++ {
		c := &in.charges[in.chained]
		c.ends = now + weighedAfter
		in.starts.Add(c.owner, -c.starts)
	}
	n := 0
	for ; n < in.chained && in.charges[n].ends <= now; n++ {
		c := &in.charges[n]
		in.cells.Add(c.owner, -c.cells)
		in.jobs.Add(c.owner, -c.job)
	}
	clear(in.charges[:n])
	in.charges, in.chained = in.charges[n:], in.chained-n
}
