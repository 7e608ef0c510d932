package horizon_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// large has a result that the catalog stores apart.
const large = `
def main(args):
    emit("x", 1)
    return "r" * 20000
`

// known is what a client has been told of a job.
type known struct {
	// status is set once it has ended.
	status *reprisev1.Job
	log    []*reprisev1.Block
	files  map[string]string
	tags   map[string]string
	held   bool
	// mayBeLost says that a partial restore has named it.
	mayBeLost bool
}

func (w *world) mayHaveExpired(job *known) bool {
	return job.status != nil && job.status.EndEpoch <= w.horizon && !job.held
}

func (w *world) learn(job *reprisev1.Job) *known {
	if w.jobs[job.Id] == nil {
		w.jobs[job.Id] = &known{files: map[string]string{}, tags: map[string]string{}, held: job.Spec.GetHold()}
	}
	if job.EndEpoch != 0 {
		w.jobs[job.Id].status = job
	}
	return w.jobs[job.Id]
}

// work adds jobs of each kind, and ends some of those that run.
func (w *world) work() {
	for _, id := range slices.Sorted(maps.Keys(w.jobs)) {
		if w.jobs[id].status == nil && w.IntN(3) == 0 {
			w.learn(w.cancel(&reprisev1.Job{Id: id}))
		}
	}
	w.learn(w.Wait(w.Submit(large, &reprisev1.JobSpec{Hold: w.IntN(2) == 0})))
	if w.IntN(2) == 0 {
		w.learn(w.tick(2, 1e9))
	}
	texts := []string{fmt.Sprint("shared ", w.IntN(2)), fmt.Sprint("own ", w.Uint64())}
	script, hashes := w.script(texts...)
	for i, hash := range hashes {
		w.learn(script).files[hash] = texts[i]
	}
	if w.IntN(2) == 0 {
		w.learn(w.cancel(script))
	}
}

func (w *world) tag(id uint64) {
	tags := map[string]string{"seen": fmt.Sprint(w.Uint32())}
	_, err := w.Client.Amend(w.Context(), &reprisev1.AmendJobRequest{Job: id, Tags: tags})
	w.must(err)
	w.jobs[id].tags = tags
}

// amend holds, releases and tags some jobs, and sends one that has ended a message.
func (w *world) amend() {
	late := true
	for _, id := range slices.Sorted(maps.Keys(w.jobs)) {
		switch job, change := w.jobs[id], w.IntN(6); {
		case change == 0:
			w.tag(id)
		case change == 1:
			_, err := w.Client.Amend(w.Context(), &reprisev1.AmendJobRequest{Job: id, Hold: new(!job.held)})
			if expired := w.mayHaveExpired(job); expired != (err != nil) {
				w.Fatalf("job %d has expired: %t; a change of its hold: %v", id, expired, err)
			} else if !expired {
				job.held = !job.held
			}
		case change == 2 && late && job.status != nil && job.held && !job.mayBeLost:
			w.rejectOne(job.status)
			late = false
		}
	}
	w.judge()
}

// judge holds every read to one rule: it gives the answer that it gave before, or says that it has expired or is lost, and then with a cause.
func (w *world) judge() {
	w.Helper()
	for _, id := range slices.Sorted(maps.Keys(w.jobs)) {
		job := w.jobs[id]
		read := func(what string, same bool, err error) {
			w.Helper()
			switch code := connect.CodeOf(err); {
			case err == nil && same:
			case err != nil && code == connect.CodeFailedPrecondition && strings.Contains(err.Error(), "has expired") && w.mayHaveExpired(job):
			// These scripts' logs name no file, so a lost one is not found.
			case err != nil && (code == connect.CodeDataLoss || code == connect.CodeNotFound) && job.mayBeLost:
			default:
				w.Fatalf("the %s of job %d has changed; held: %t, status: %.300v, horizon: %d, error: %v", what, id, job.held, job.status.String(), w.horizon, err)
			}
		}
		now, err := w.Client.Job(w.Context(), id)
		w.must(err)
		read("status", now.Spec.GetHold() == job.held && now.Expired == w.mayHaveExpired(job) && now.Spec.GetTags()["seen"] == job.tags["seen"] &&
			now.EndEpoch == job.status.GetEndEpoch() && proto.Equal(now.Result, job.status.GetResult()), nil)

		var log []*reprisev1.Block
		err = w.Client.Logs(w.Context(), &reprisev1.LogsRequest{Job: id}, func(response *reprisev1.LogsResponse) error {
			log = append(log, response.Blocks...)
			return nil
		})
		read("log", len(log) >= len(job.log) && slices.EqualFunc(job.log, log[:len(job.log)], func(a, b *reprisev1.Block) bool { return proto.Equal(a, b) }), err)
		if err == nil {
			job.log = log
		}
		if len(job.log) > 0 {
			verdict, err := w.Client.ReplayJob(w.Context(), id, nil)
			read("replay", len(verdict.GetDivergences()) == 0, err)
		}
		for hash, want := range job.files {
			var got strings.Builder
			err := w.Client.Download(w.Context(), id, hash, &got)
			read("file "+want, got.String() == want, err)
		}
	}
}
