package debugger_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/debugger"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// past is a journal in memory, which can be given inputs that a sound cluster never has.
type past struct {
	*journaltest.Journal
	user
}

func newPast(t *testing.T) past {
	p := past{journaltest.New(1, 1), user{t: t}}
	p.StartAgent("p", reprisev1.Domain_DOMAIN_QUANTUM, 2)
	return p
}

func (p past) begin(owner, source string, spec *reprisev1.JobSpec) model.JobID {
	id, err := p.Submit(owner, source, spec)
	p.must(err)
	p.Run(20)
	return id
}

// why is asked by the job's owner.
func (p past) why(id model.JobID, request *reprisev1.WhyRequest) *reprisev1.Explanation {
	p.t.Helper()
	src, job := readable{p.Journal}, p.Jobs[id]
	session := debugger.NewSession(src, records.New(src), func(_ context.Context, other uint64) (*reprisev1.Job, error) {
		if found := src.Jobs[model.JobID(other)]; found.Owner == job.Owner {
			return found, nil
		}
		return nil, nil
	})
	e, err := session.Why(p.t.Context(), job, request)
	p.must(err)
	return e
}

// readable makes the journal a records.Source.
type readable struct{ *journaltest.Journal }

func (r readable) Await(ctx context.Context, _ model.Epoch) (history.Head, error) { return r.Head(ctx) }

func (readable) Times(_ context.Context, from, through model.Epoch) ([]model.Time, error) {
	return slices.Repeat([]model.Time{1}, int(through-from+1)), nil
}

func (r readable) Blocks(ctx context.Context, digests []model.CellDigest, _ int) ([][]byte, error) {
	return r.Cached(ctx, digests)
}

func (r readable) Catalog(_ context.Context, query *journalpb.Query, _ model.Epoch) (*journalpb.Answer, error) {
	if faults := query.GetFaults(); faults != nil {
		return &journalpb.Answer{Faults: []*reprisev1.Fault{r.Faults[faults.Fault]}}, nil
	}
	return &journalpb.Answer{Jobs: []*reprisev1.Job{r.Jobs[model.JobID(query.GetJob())]}}, nil
}

const holding = `
def hold():
    book("quantum", 10)
    sleep(100)

def main(args):
    spawn(hold, domain = "quantum")
    sleep(100)
`

func TestWhyExplainsAnEndThatNoDeviceOrProgramCaused(t *testing.T) {
	wrong := func(job model.JobID) *journalpb.WrongSend {
		return &journalpb.WrongSend{Kind: journalpb.WrongSend_KIND_COMMAND, Cell: uint64(model.CellOf(job, 0, 1)), Epoch: 2}
	}
	for text, control := range map[string]*journalpb.Control{
		"ran out of memory":     {Kind: &journalpb.Control_Shed{Shed: &journalpb.Shed{Job: 2}}},
		"a recovery or restore": {Kind: &journalpb.Control_Loss{Loss: &journalpb.Loss{Lanes: []uint32{0}}}},
		"a faulty worker":       {Kind: &journalpb.Control_Divergence{Divergence: &journalpb.Divergence{Sends: []*journalpb.WrongSend{wrong(1), wrong(2)}}}},
	} {
		t.Run(text, func(t *testing.T) {
			p := newPast(t)
			jobs := []model.JobID{p.begin("ada", holding, new(reprisev1.JobSpec)), p.begin("bob", holding, new(reprisev1.JobSpec))}
			if control.GetShed() != nil {
				p.Offer(model.Input{Kind: model.KindControl, Source: model.SourceOf(model.NodeOf(model.Worker, 1), 0), Body: model.Marshal(control)})
				jobs = jobs[1:]
			} else {
				p.Control(control)
			}
			p.Run(20)
			for _, job := range jobs {
				p.wantChain(p.why(job, new(reprisev1.WhyRequest)), "input", "job: terminated", "fault: "+text)
			}
		})
	}
}

// The job asks for another device when it hears that the first is down. The same input then grants its other booking.
func TestWhyFollowsACrossingToWhatItCarries(t *testing.T) {
	p := newPast(t)
	p.Run(2)
	p.Fail("p/0")
	job := p.begin("ada", strings.Replace(holding, `book("quantum", 10)`, `[book(d, 10, wait = False) for d in ("quantum", "p/1")]`, 1), new(reprisev1.JobSpec))
	answered := p.Jobs[job].StartEpoch + 1
	p.wantChain(p.why(job, &reprisev1.WhyRequest{Epoch: answered}), "input", "sent: to the grid", "fault: struck p/0")
}

func TestWhyExplainsTheWordThatADodgedDeviceIsBack(t *testing.T) {
	p := newPast(t)
	p.Fail("p/0")
	job := p.begin("ada", strings.Replace(holding, "10)", "10, queue = True)", 1), new(reprisev1.JobSpec))
	p.Restore("p/0")
	p.Run(20)
	steps := p.why(job, &reprisev1.WhyRequest{What: "any"}).Steps
	if last := steps[len(steps)-1]; last.Kind != "devices_up" {
		t.Errorf("the chain ends at %v", last)
	}
}
