package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

func TestAForgottenSessionIsLookedUpInTheJournal(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	job := submit(t, c.operator, echoProgram)
	cell := model.CellOf(model.JobID(job.Id), 0, int(job.Lanes))
	call(t, c.operator, client.API.Send, message(job.Id, 1))
	through := model.Epoch(call(t, c.operator, client.API.Send, message(job.Id, 2)).Epoch)
	var session uint64
	err := c.gateways[0].history.Tape(t.Context(), cell, model.Epoch(job.StartEpoch), through, func(inputs []byte) error {
		for in := range model.Inputs(inputs) {
			if in.Kind == model.KindClient {
				session = in.Source
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		source uint64
		before model.Time
		rest   []uint64
	}{
		"a retry":                          {session, 0, []uint64{3}},
		"a new session":                    {session + 4, 0, []uint64{1, 2, 3}},
		"a job too young to be forgetting": {session, 1, []uint64{1, 2, 3}},
	} {
		var offer []byte
		for seq := uint64(1); seq <= 3; seq++ {
			offer = (&model.Input{Kind: model.KindClient, Cell: cell, Source: test.source, Seq: seq, Epoch: model.Epoch(job.StartEpoch)}).Append(offer)
		}
		doubt := &producer.ForgottenError{Cell: cell, Through: through, Before: test.before}
		inputs, streams := map[model.LaneID][]byte{cell.Lane(): offer}, c.gateways[0].doubtedWith(doubt, offer)
		c.gateways[0].recalls.Purge()
		err := c.gateways[0].recall(t.Context(), time.Now().Add(time.Minute), streams)
		dropRepeats(inputs, streams, new(uplink.Saved))
		var rest []uint64
		for in := range model.Inputs(inputs[cell.Lane()]) {
			if rest = append(rest, in.Seq); in.Prev+1 != rest[0] || in.Epoch <= through {
				t.Errorf("%s: message %d follows %d, from epoch %d", name, in.Seq, in.Prev, in.Epoch)
			}
		}
		if err != nil || !slices.Equal(rest, test.rest) {
			t.Errorf("%s: messages %v are left, and %v", name, rest, err)
		}
	}
}
