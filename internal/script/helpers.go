package script

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/hosting"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A script works through the shares of a map from the first, while helpers are started for them from the last. It waits only for a
// helper that has come to its share with the script's own values, and computes whatever a helper has not. So a map needs no free runner, and no helper's failure is the script's.

// mapMark is in the name of a map's strand, and so of all within it.
const mapMark = "/mapped:"

// Beyond mapsAtOnce, a script's further maps get no helpers.
const mapsAtOnce = 16

// mappable are the requests that may be made twice, by a helper and by its job.
var mappable = map[string]bool{record.OpStep: true, record.OpEmit: true, record.OpSave: true, record.OpOrder: true, record.OpNow: true, record.OpSleep: true, record.OpResult: true}

// helpers starts the jobs that compute a script's mapped steps, and brings their work into its record.
type helpers struct {
	host *host
	link *link
	// beside runs a task for as long as the script does.
	beside func(func(context.Context))
	// byShare has a *helper by its share's strand, or a nil one if the script has got there first.
	byShare sync.Map
	// maps counts those for which helpers are being started.
	maps atomic.Int32
}

type helper struct {
	// job is set once started is closed, unless there is none.
	job     uint64
	started chan struct{}
	// reads is the hash of what the mapped function reads in the script. arrived says that the helper has come to its share with the same.
	reads   string
	arrived bool
	// work is read once the job has ended.
	work *work
}

// work is a helper's record. steps has its share's entries by place, and the others have what was done within each strand.
type work struct {
	*record.Record
	steps   map[record.Place]*record.Entry
	entries map[string][]*record.Entry
	lines   lineIndex
}

// beginMap takes the number of steps in each share. A helper that has come to its own map is answered with its share.
func (h *host) beginMap(asked *request) (given response, _ error) {
	var sizes []int
	if err := json.Unmarshal(asked.Body, &sizes); err != nil {
		return given, err
	}
	if h.share != nil && h.share.Map == asked.Name {
		h.arrive(asked.Hash)
		given.Answer = encode(h.share.Number)
	} else if h.helpers != nil && strings.Count(asked.Name, mapMark) == 1 && len(sizes) <= record.MaxShares {
		h.helpers.beside(func(ctx context.Context) { h.helpers.start(ctx, asked.Name, asked.Hash, sizes) })
	}
	return given, nil
}

// start begins a helper whenever the last one has a runner, so that only one waits.
func (s *helpers) start(ctx context.Context, name, reads string, sizes []int) {
	defer s.maps.Add(-1)
	if s.maps.Add(1) > mapsAtOnce {
		return
	}
	for number := len(sizes) - 1; number > 0; number-- {
		strand, h := record.Share{Map: name, Number: number}.Strand(), &helper{started: make(chan struct{}), reads: reads}
		if s.host.playback.reaches(strand, sizes[number]) {
			continue
		} else if _, taken := s.byShare.LoadOrStore(strand, h); taken {
			return
		}
		// The helper reads the record as it is at its start.
		_, err := s.link.confirm(ctx, message{})
		if err == nil {
			var started *reprisev1.StartHelperResponse
			started, err = client.Call(ctx, s.link.api, client.API.StartHelper, &reprisev1.StartHelperRequest{Job: s.link.job, Map: name, Share: uint32(number)})
			h.job = started.GetJob()
		}
		if close(h.started); err != nil || !s.awaitRunner(ctx, h.job) {
			return
		}
	}
}

// awaitRunner reports whether a helper has got one, and otherwise cancels it.
func (s *helpers) awaitRunner(ctx context.Context, id uint64) bool {
	for pause := lookWaits.First; ; pause = lookWaits.After(pause) {
		job, err := s.link.api.Job(ctx, id)
		switch {
		case err != nil, strings.HasPrefix(job.WaitingFor, hosting.Unsuited), job.WaitingFor == hosting.NoneUp:
			patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewell)
			_ = s.dismiss(patience, id) // Otherwise it ends once it gets a runner.
			cancel()
			return false
		case !strings.HasPrefix(job.WaitingFor, hosting.Awaited):
			return job.State != reprisev1.JobState_JOB_STATE_FAILED && job.State != reprisev1.JobState_JOB_STATE_REFUSED
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func (s *helpers) dismiss(ctx context.Context, id uint64) error {
	_, err := client.Call(ctx, s.link.api, client.API.Cancel, &reprisev1.CancelRequest{Job: id})
	return err
}

// differs reports whether the mapped function has read other values in a helper than it does in the script.
func (h *helper) differs(r *record.Record) bool {
	return slices.ContainsFunc(r.Arrivals, func(reads string) bool { return reads != h.reads })
}

// isAtWork reports whether a helper has begun its share. Until then the script is quicker, and the helper may never get there.
func (s *helpers) isAtWork(ctx context.Context, h *helper, job *reprisev1.Job) bool {
	if strings.HasPrefix(job.WaitingFor, hosting.Awaited) {
		return false
	} else if !h.arrived {
		r, err := record.ReadSifted(ctx, s.link.api, job, 0, record.NoLine)
		h.arrived = err == nil && len(r.Arrivals) > 0 && !h.differs(r)
	}
	return h.arrived
}

// collect returns a helper's work once it has ended, and ends it unless it is worth waiting for.
func (s *helpers) collect(ctx context.Context, h *helper) (*work, error) {
	id := h.job
	job, err := s.link.api.Job(ctx, id)
	for err == nil && !client.Final(job.State) {
		if !s.isAtWork(ctx, h, job) {
			if err := s.dismiss(ctx, id); err != nil {
				return nil, err
			}
		}
		patience, cancel := context.WithTimeout(ctx, beat)
		job, err = waitOrLook(ctx, patience, s.link.api, id)
		cancel()
	}
	w := &work{entries: map[string][]*record.Entry{}}
	if err != nil || job.State == reprisev1.JobState_JOB_STATE_REFUSED {
		return w, err
	}
	if job.State == reprisev1.JobState_JOB_STATE_FAILED {
		s.host.options.note("Helper job %d failed, so its remaining steps run here: %.200s", id, job.Error)
	}
	if w.Record, err = s.read(ctx, job); err != nil {
		return w, s.doWithout(ctx, id, err)
	}
	if h.differs(w.Record) {
		s.host.options.note("Helper job %d is of no use, as the script's files, or variables that the mapped function reads, differ there, or it has no sandbox. Get such values from a step.", id)
		return w, nil
	}
	w.steps, w.lines = newPlayback(w.Entries).entries, indexLines(w.Output)
	for i := range w.Entries {
		if e := &w.Entries[i]; e.Op == record.OpEmit || e.Op == record.OpResult || e.Output() != nil {
			for _, strand := range lineage(e.Strand) {
				w.entries[strand] = append(w.entries[strand], e)
			}
		}
	}
	return w, nil
}

// read holds the helpers' lines in up to a quarter of the script's memory. Lines that the script prints itself take none.
func (s *helpers) read(ctx context.Context, job *reprisev1.Job) (*record.Record, error) {
	held, fits, weight := &s.host.held, true, int64(0)
	r, err := record.ReadSifted(ctx, s.link.api, job, job.EndEpoch, func(line record.Line) bool {
		if fits {
			fits, weight = held.hold(line, s.host.options.Hosted.MemoryMiB<<20/4), weight+weightOf(line)
		}
		return fits
	})
	if err == nil && !fits {
		err = errors.New("it has printed more than the script's memory has room for")
	}
	if err != nil {
		held.bytes.Add(-weight)
		return nil, err
	}
	return r, nil
}

// doWithout is for a helper's work that cannot be read, whether it is gone or only out of reach. The script can compute it itself.
func (s *helpers) doWithout(ctx context.Context, id uint64, err error) error {
	if ctx.Err() != nil || errors.Is(err, client.ErrRecovered) {
		return err
	}
	return s.host.hear(&request{Entry: record.Entry{Op: opNote}, Name: fmt.Sprintf("The work of helper job %d cannot be read, so its steps run here: %v", id, err)})
}

// bring answers the look-up of a step that a helper has computed, and otherwise returns nil.
// Once the script takes that offer, it records all that the step did as if the script had.
func (s *helpers) bring(ctx context.Context, asked *request) (answer []byte, err error) {
	if s == nil || !strings.Contains(asked.Strand, mapMark) {
		return nil, nil
	}
	found, _ := s.byShare.LoadOrStore(asked.Strand, (*helper)(nil))
	h := found.(*helper)
	if h == nil {
		return nil, nil
	} else if <-h.started; h.job == 0 {
		return nil, nil
	}
	if h.work == nil {
		if h.work, err = s.collect(ctx, h); err != nil {
			return nil, err
		}
	}
	step := h.work.steps[asked.Place]
	if step == nil || !step.SameRequest(&asked.Entry) {
		return nil, nil
	}
	if !asked.Takes {
		if answer, err = h.work.AnswerOf(ctx, step); err != nil {
			return nil, s.doWithout(ctx, h.job, err)
		} else if !json.Valid(answer) {
			return nil, nil
		}
		return encode(map[string]json.RawMessage{"offer": answer}), nil
	}
	var requests []*request
	for _, e := range append(slices.Clip(h.work.entries[asked.Name]), step) {
		again := &request{Entry: *e}
		if e == step {
			*again = *asked
		}
		defer again.closeFile()
		if err := s.fill(ctx, h.work.Record, e, again); err != nil {
			return nil, s.doWithout(ctx, h.job, err)
		}
		requests = append(requests, again)
	}
	for _, line := range h.work.lines.within(asked.Name) {
		s.host.reach(record.Place{Strand: line.Strand, Position: line.Position - 1})
		s.host.Print(line.Stream, line.Strand, []byte(line.Text))
		s.host.turn(line.Strand, line.Strand)
	}
	for _, again := range requests {
		if answer, err = s.host.answer(ctx, again); err != nil {
			return nil, err
		} else if again.Op == record.OpSave && len(answer) > 0 { // It was refused, which the call must get to know.
			return nil, nil
		}
		if asked.File = again.File; again.Op == record.OpResult {
			if err := s.host.hear(again); err != nil {
				return nil, err
			}
		}
	}
	return answer, nil
}

// fill gives a helper's request what its entry holds, so that it can be made again.
func (s *helpers) fill(ctx context.Context, from *record.Record, e *record.Entry, asked *request) (err error) {
	if asked.Body, err = from.AnswerOf(ctx, e); err != nil {
		return err
	}
	switch e.Op {
	case record.OpEmit:
		var emitted Emitted
		err = json.Unmarshal(asked.Body, &emitted)
		asked.Name, asked.Body = emitted.Name, emitted.Value
	case record.OpSave:
		asked.Name, asked.Body, asked.Form = e.File.Name, encode(e.File.Kind), e.File.Form
	}
	if err != nil || !json.Valid(asked.Body) {
		return errors.New("a helper's record cannot be understood")
	} else if e.File == nil {
		return nil
	}
	return asked.spool(s.host.options.Hosted.Folder, func(to io.Writer) error { return from.Fetch(ctx, e.File.SHA256, to) })
}
