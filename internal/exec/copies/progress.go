package copies

import (
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
)

// maxProgressDigests bounds one answer.
const maxProgressDigests = 8192

// Progress answers for one cell, which is done through that epoch, however far the others are.
func (f *Subscriber) Progress(asked *meshpb.GetProgress, done model.Epoch) *meshpb.Progress {
	r := &f.reporter
	if done = min(done, f.Firm()); r.near < r.through {
		done = min(done, r.near)
	}
	after := max(model.Epoch(asked.After), r.oldest)
	var digests []model.CellDigest
	// One cell's are in order even among those that are open.
	for _, held := range [][]model.CellDigest{r.digests, r.open} {
		for _, d := range held {
			if d.Cell == model.CellID(asked.Cell) && d.Epoch > after && d.Epoch <= done {
				if digests = append(digests, d); len(digests) == maxProgressDigests {
					done = d.Epoch
				}
			}
		}
	}
	return &meshpb.Progress{Id: asked.Id, Session: f.session, After: uint64(after), Through: uint64(done), Digests: model.AppendDigests(nil, digests...)}
}
