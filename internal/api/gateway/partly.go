package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/uplink"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

const (
	// A lane that had no majority is taken to be down for downFor, or until it saves something.
	downFor = 3 * time.Second
	// A client that waits as it is told sends about wastedBytes a second in vain.
	wastedBytes = 16 << 20
)

// downLanes holds the uptime until which each lane is taken to be down.
type downLanes [model.MaxLanes + 1]atomic.Int64

// leftovers are the messages that a request leaves unsaved, if it may. One dead lane or swamped part then holds up none of the others.
type leftovers struct {
	partly reprisev1.SendRequest_Partly
	first  map[model.CellID]*reprisev1.Unsaved
	lanes  []model.LaneID
	bytes  int
}

func (l *leftovers) sparesLanes() bool { return l.partly == reprisev1.SendRequest_PARTLY_FOR_LANES_TOO }

// offer leaves out the lanes that the request need not wait for.
func (g *Gateway) offer(ctx context.Context, inputs map[model.LaneID][]byte, left *leftovers) *uplink.Saving {
	terms := uplink.Terms{Sender: access.CallerOf(ctx).User, Judge: func(lane model.LaneID, err error) error {
		if errors.Is(err, producer.ErrNoMajority) {
			g.door.down[lane].Store(int64(g.uplink.Uptime() + downFor))
		} else if g.door.down[lane].Load() != 0 {
			g.door.down[lane].Store(0)
		}
		return left.excuse(lane, inputs[lane], err)
	}}
	if left.sparesLanes() {
		terms.Longest = producer.Patience
		for lane, messages := range inputs {
			if slices.Contains(left.lanes, lane) || g.door.down[lane].Load() > int64(g.uplink.Uptime()) {
				left.addLane(lane, messages)
				delete(inputs, lane)
			}
		}
	}
	return g.uplink.OfferOn(ctx, terms, inputs)
}

// excuse returns a lane's error, unless the request can do without the messages that it concerns.
func (l *leftovers) excuse(lane model.LaneID, messages []byte, err error) error {
	backlog, backlogged := errors.AsType[producer.BacklogError](err)
	switch {
	case backlogged && (l.sparesLanes() || l.partly == reprisev1.SendRequest_PARTLY_FOR_BACKLOGS):
		for in := range model.Inputs(messages) {
			if first, refused := backlog[uint64(in.Cell)]; refused && in.Seq >= first {
				l.add(in, 0)
			}
		}
	case l.sparesLanes() && (errors.Is(err, producer.ErrNoMajority) || errors.Is(err, producer.ErrBusy)):
		l.addLane(lane, messages)
	default:
		return err
	}
	return nil
}

func (l *leftovers) addLane(lane model.LaneID, messages []byte) {
	l.lanes = append(l.lanes, lane)
	for in := range model.Inputs(messages) {
		l.add(in, lane)
	}
}

func (l *leftovers) add(in *model.Input, lane model.LaneID) {
	if l.first == nil {
		l.first = map[model.CellID]*reprisev1.Unsaved{}
	}
	if first := l.first[in.Cell]; first == nil || in.Seq < first.Seq {
		l.first[in.Cell] = &reprisev1.Unsaved{Job: uint64(in.Cell.Job()), Part: uint32(in.Cell.Part()), Seq: in.Seq, Lane: uint32(lane)}
	}
	l.bytes += packedOverhead + len(in.Body)
}

func (l *leftovers) response(saved uplink.Saved) *reprisev1.SendResponse {
	response := &reprisev1.SendResponse{Epoch: uint64(saved.Last)}
	if len(l.first) > 0 {
		for _, cell := range slices.Sorted(maps.Keys(l.first)) {
			response.Unsaved = append(response.Unsaved, l.first[cell])
		}
		response.RetryAfterMs = uint32(max(busyHint, time.Duration(l.bytes)*time.Second/wastedBytes).Milliseconds())
	}
	return response
}
