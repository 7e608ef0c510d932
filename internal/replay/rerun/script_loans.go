package rerun

import (
	"bytes"
	"encoding/json"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

// scriptLoans finds what a Python script's continuation borrows. Its host sends that as messages, which the job gives again as replies.
type scriptLoans struct {
	// from is the job that it continues.
	from uint64
	// offered has the batches whose first reply is yet to come, by tag.
	offered map[int64]*lentBatch
}

// lentBatch is what one incarnation has sent of a batch.
type lentBatch struct {
	source   uint64
	requests map[int]json.RawMessage
	settings map[string]string
	commands map[int]*reprisev1.Command
	// order has the commands as their first replies came.
	order []*reprisev1.Command
}

// lentReply is as session.star and sweeps.star describe it.
type lentReply struct {
	script.Reply
	Value    json.RawMessage `json:"value"`
	Noisy    json.RawMessage `json:"noisy"`
	Under    []string        `json:"under"`
	ID       string          `json:"id"`
	Settings string          `json:"settings"`
}

func newScriptLoans(spec *reprisev1.JobSpec) *scriptLoans {
	if m := script.ManifestOf(spec); m != nil && m.Continues != 0 {
		return &scriptLoans{from: m.Continues, offered: map[int64]*lentBatch{}}
	}
	return nil
}

// note takes a client's message. It returns the bytes that it keeps.
func (l *scriptLoans) note(source uint64, item *model.Item) int {
	var m struct {
		Borrowed *lentReply `json:"borrowed"`
		Asked    *struct {
			First    int               `json:"first"`
			Commands []json.RawMessage `json:"commands"`
		} `json:"asked"`
	}
	isLoan := bytes.Contains(item.Payload, []byte(`"borrowed":`)) || bytes.Contains(item.Payload, []byte(`"asked":`))
	if !isLoan || json.Unmarshal(item.Payload, &m) != nil || m.Asked == nil && (m.Borrowed == nil || m.Borrowed.Index == nil) {
		return 0
	}
	b := l.offered[item.Tag]
	if b == nil || b.source != source {
		b = &lentBatch{source: source, requests: map[int]json.RawMessage{}, settings: map[string]string{}, commands: map[int]*reprisev1.Command{}}
		l.offered[item.Tag] = b
	}
	if m.Asked == nil {
		b.add(m.Borrowed)
		return len(item.Payload)
	}
	for i, request := range m.Asked.Commands {
		b.requests[m.Asked.First+i] = request
	}
	return len(item.Payload)
}

func (b *lentBatch) add(r *lentReply) {
	if r.ID != "" {
		b.settings[r.ID] = r.Settings
		return
	}
	c := b.commands[*r.Index]
	if c == nil {
		c = &reprisev1.Command{Request: optional(b.requests[*r.Index])}
		b.commands[*r.Index], b.order = c, append(b.order, c)
	}
	if r.Device != "" {
		c.Device, c.Noisy = r.Device, c.Noisy || string(r.Noisy) == "true"
	}
	if len(r.Under) > 0 && c.Settings == nil {
		c.Settings = optional([]byte(b.settings[r.Under[0]]))
	}
	if r.Shots != nil { // They replace any of an earlier try.
		c.Streamed = c.Streamed[:min(max(r.From, 0), len(c.Streamed))]
	}
	for _, result := range append(r.Shots, r.Part) {
		if result != nil {
			c.Streamed = append(c.Streamed, payload(result, true))
		}
	}
	if r.Total > 0 {
		c.Value, c.Error = optional(r.Value), r.Error
	}
}

func optional(text []byte) *reprisev1.Payload {
	if len(text) == 0 || string(text) == "null" {
		return nil
	}
	return payload(text, true)
}

// take returns the commands that were borrowed under a reply's tag, once.
func (l *scriptLoans) take(tag int64, in model.CellID, now model.Time) []*reprisev1.Command {
	b := l.offered[tag]
	if b == nil {
		return nil
	}
	delete(l.offered, tag)
	for _, c := range b.order {
		c.Job, c.BorrowedJob, c.SentAt, c.EndedAt = uint64(in.Job()), l.from, timestamp(now), timestamp(now)
	}
	return b.order
}
