package worker

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A copy remembers what its cells sent until testifyEpochs after the epoch is chained, and no more than testifyMarks of it.
	testifyEpochs = 3000
	testifyMarks  = 1 << 17
	// forgetEvery is in epochs.
	forgetEvery = 16
)

// testimony is what a copy can tell a replica that asks whether the agreed copies sent something.
type testimony struct {
	// marks has all of the epochs from first on. Nothing is known before the first marker.
	marks map[model.Epoch][]uint64
	// sums are those of the same epochs' digests.
	sums  map[model.Epoch]uint64
	first model.Epoch
	count int
}

func (t *testimony) advance(marker model.Seal) {
	if t.marks == nil {
		t.marks, t.sums, t.first = map[model.Epoch][]uint64{}, map[model.Epoch]uint64{}, marker.Epoch
	}
	if marker.Epoch%forgetEvery != 0 {
		return
	}
	for ; t.first < marker.Epoch && (t.first+testifyEpochs < marker.Chained || t.count > testifyMarks); t.first++ {
		t.count -= len(t.marks[t.first])
		delete(t.marks, t.first)
		delete(t.sums, t.first)
	}
}

func (t *testimony) note(d model.CellDigest, records []byte) {
	if t.marks == nil || d.Epoch < t.first {
		return
	}
	t.sums[d.Epoch] += copies.DigestMark(d)
	marks := t.marks[d.Epoch]
	before := len(marks)
	for packed := range record.All(records) {
		if packed.Kind() == record.KindSent {
			marks = append(marks, record.SendMark(d.Cell, packed))
		}
	}
	if len(marks) > before {
		t.marks[d.Epoch], t.count = marks, t.count+len(marks)-before
	}
}

// answer returns nil if the copy's own digests are not the journal's, since another copy must then be asked.
func (t *testimony) answer(m *meshpb.Audit, complete model.Epoch) *meshpb.Audited {
	remembers := func(epoch model.Epoch) bool { return t.marks != nil && t.first <= epoch && epoch <= complete }
	known := map[model.Epoch]bool{}
	for _, epoch := range m.Epochs {
		known[model.Epoch(epoch)] = !m.Unproven && remembers(model.Epoch(epoch))
	}
	for _, agreed := range m.Agreed {
		epoch := model.Epoch(agreed.Epoch)
		if known[epoch] = remembers(epoch); known[epoch] && t.sums[epoch] != agreed.Sum {
			return nil
		}
	}
	for epoch := range known {
		slices.Sort(t.marks[epoch])
	}
	answer := &meshpb.Audited{Id: m.Id}
	for i, mark := range m.Marks {
		if epoch := model.Epoch(m.Epochs[i]); !known[epoch] {
			answer.Unknown = append(answer.Unknown, uint32(i))
		} else if _, sent := slices.BinarySearch(t.marks[epoch], mark); !sent {
			answer.Denied = append(answer.Denied, uint32(i))
		}
	}
	return answer
}

// firstProvable returns the earliest epoch of a question of which a copy that remembers it may speak.
func firstProvable(m *meshpb.Audit) (model.Epoch, bool) {
	switch {
	case len(m.Agreed) > 0:
		return model.Epoch(m.Agreed[0].Epoch), true
	case m.Unproven || len(m.Epochs) == 0:
		return 0, false
	}
	return model.Epoch(slices.Min(m.Epochs)), true
}

func (c *shardCopy) testify(m *meshpb.Audit) {
	if m.Session != c.subscriber.Session() || !c.subscriber.Restored() || len(m.Marks) != len(m.Epochs) {
		return
	}
	// A stamp that nobody vouches for ends its job, and a wrong reply that nobody denies goes unreported.
	if first, provable := firstProvable(m); provable && c.subscriber.Recall(first) {
		return
	}
	if answer := c.twinning.testimony.answer(m, c.complete()); answer != nil {
		c.env.Send(actor.Addr{Node: model.NodeID(m.Node), Port: actor.Port(m.Port)}, answer)
	} else {
		c.env.Log().Error("this copy's records differ from the journal's; the worker may have bad memory", "lane", c.lane, "shard", c.subscriber.Shard())
	}
}
