package script

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// A helper gets to its share as a resume would: it runs the script against the record of the job that it helps. So no function or argument is pickled.

// errHelped ends a helper that has nothing more to do.
var errHelped = errors.New("its share is done")

// help runs another job's script through one share of a map, unless that job ends first.
func (in *incarnation) help(ctx context.Context, own *record.Record, _ *Bundle) (end record.End, err error) {
	defer func() {
		if errors.Is(err, errHelped) {
			err = nil
		} else if errors.As(err, new(*Difference)) { // Another start would differ too, and the other job need not wait for that.
			end, err = record.End{Error: err.Error()}, nil
		}
	}()
	r, err := in.joinRecords(ctx, own)
	if err != nil {
		return end, err
	}
	b, err := bundleOf(r)
	if err != nil {
		return end, err
	}
	h, actor, err := in.newHost(ctx, r)
	if err != nil {
		return end, err
	}
	h.confine(own.Manifest.Helps)
	actor.helps, h.arrive = true, func(reads string) { in.link.post(logged(record.ArrivalName, reads)) }
	limited, cancel := in.options.Hosted.limit(ctx)
	defer cancel()
	wanted, stop := context.WithCancelCause(limited)
	defer stop(nil)
	in.tasks.Go(func() {
		_, err := in.api.Wait(wanted, r.Job.Id)
		stop(cmp.Or(err, errHelped))
	})
	return in.runAtSite(wanted, h, b)
}

// joinRecords puts the record of the job that is helped before a helper's own.
func (in *incarnation) joinRecords(ctx context.Context, own *record.Record) (*record.Record, error) {
	job, err := in.api.Job(ctx, own.Manifest.Helps.Job)
	if err != nil {
		return nil, err
	} else if client.Final(job.State) {
		return nil, errHelped
	}
	joined, err := record.ReadSifted(ctx, in.api, job, in.job.StartEpoch, record.NoLine)
	if err != nil {
		return nil, err
	} else if joined.Manifest.Format < 3 { // It cannot show that a helper's work is the same, so that job computes it all.
		return nil, errHelped
	}
	ownFiles, fetchOthers := map[string]bool{}, joined.Fetch
	for i := range own.Entries {
		for _, file := range own.Entries[i].Files() {
			ownFiles[file.SHA256] = true
		}
	}
	joined.Fetch = func(ctx context.Context, sha256 string, to io.Writer) error {
		if ownFiles[sha256] {
			return own.Fetch(ctx, sha256, to)
		}
		return fetchOthers(ctx, sha256, to)
	}
	joined.Entries, joined.Output, joined.Manifest.Continues = append(joined.Entries, own.Entries...), own.Output, 0
	return joined, nil
}

func isWithin(strand, outer string) bool { return strings.HasPrefix(strand+"/", outer+"/") }

// confine has a host log only what a share does, and do nothing for the script's other threads, whose own job does that.
func (h *host) confine(share *record.Share) {
	keep, act := h.keep, h.act
	h.share = share
	h.keep = func(lines []record.Line) {
		keep(slices.DeleteFunc(lines, func(line record.Line) bool { return !isWithin(line.Strand, share.Strand()) }))
	}
	h.act = func(ctx context.Context, asked *request) ([]byte, error) {
		switch {
		case isWithin(asked.Strand, share.Strand()), asked.Op == record.OpNow, asked.Op == record.OpSleep:
			return act(ctx, asked)
		case mappable[asked.Op]:
			return nil, nil
		case isWithin(share.Map, asked.Strand):
			return nil, &Difference{Asked: &asked.Entry}
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
}
