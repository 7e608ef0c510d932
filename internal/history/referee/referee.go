// Package referee tells a journal node's lanes what their cells have sent, where no copy remembers it.
// It reads the cells' records as a query does, so they match the journal's digests, and no shard waits for it.
package referee

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/history"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

const (
	// A job that has sent wrongly runs on until the answer. So after patience, what could not be read is unknown.
	patience, retryAfter = 20 * time.Second, time.Second
	parallelCells        = 4
	keptSends            = 1 << 16
)

// Node is the runtime of a journal node.
type Node interface {
	Spawn(actor.Port, func(actor.Env) actor.Actor)
	Post(actor.Addr, any)
}

// inbox drops an appeal while it is full, since lanes repeat them.
type inbox chan *lane.Appeal

func (in inbox) Receive(_ actor.Addr, msg any) {
	if appeal, ok := msg.(*lane.Appeal); ok {
		select {
		case in <- appeal:
		default:
		}
	}
}

func (inbox) Flush() {}

// Serve answers the node's lanes until ctx ends.
func Serve(ctx context.Context, node Node, src records.Source, log *slog.Logger) {
	appeals, logs, seen := make(inbox, model.ShardsPerLane), records.New(src), NewSeen()
	node.Spawn(actor.PortReferee, func(actor.Env) actor.Actor { return appeals })
	var begun sync.Map
	var hearings sync.WaitGroup
	defer hearings.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case appeal := <-appeals:
			if _, repeated := begun.LoadOrStore(appeal.ID, true); repeated {
				continue
			}
			hearings.Go(func() {
				defer begun.Delete(appeal.ID)
				h := NewHearing(appeal, seen)
				if len(h.unread) == 0 {
					node.Post(appeal.From, h.Answer())
					return
				}
				err := h.insist(ctx, logs)
				if ctx.Err() != nil {
					return // The next leader asks again.
				}
				answer, level := h.Answer(), slog.LevelWarn
				if len(answer.Denied)+len(answer.Unknown) == 0 {
					level = slog.LevelInfo // Commands that have long been queued come here without any fault.
				}
				log.Log(ctx, level, "no copy remembers some sends, so their records were asked for",
					"count", len(appeal.Sends), "wrong", len(answer.Denied), "unknown", len(answer.Unknown), "error", err)
				node.Post(appeal.From, answer)
			})
		}
	}
}

// Seen has the sends that were lately read. Commands that were queued together leave a few at a time, and each
// appeal might otherwise cost a replay. It only ever vouches: nothing is denied for being absent from it.
type Seen = lru.Cache[lane.Send, struct{}]

// NewSeen returns an empty one.
func NewSeen() *Seen {
	seen, _ := lru.New[lane.Send, struct{}](keptSends) // It fails only for a size below 1.
	return seen
}

// Hearing is the work on one appeal.
type Hearing struct {
	appeal *lane.Appeal
	seen   *Seen
	// unread has the places of the sends of each cell whose records are yet to be read.
	unread [][]uint32
	logged []bool
}

// NewHearing begins one.
func NewHearing(appeal *lane.Appeal, seen *Seen) *Hearing {
	h, byCell := &Hearing{appeal: appeal, seen: seen, logged: make([]bool, len(appeal.Sends))}, map[model.CellID][]uint32{}
	for place, send := range appeal.Sends {
		if h.logged[place] = seen.Contains(send); !h.logged[place] {
			byCell[send.Cell] = append(byCell[send.Cell], uint32(place))
		}
	}
	h.unread = slices.Collect(maps.Values(byCell))
	return h
}

func (h *Hearing) insist(ctx context.Context, logs *records.Service) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for err = h.Read(ctx, logs); err != nil && ctx.Err() == nil; err = h.Read(ctx, logs) {
		history.Sleep(ctx, retryAfter)
	}
	return err
}

// Read tries once for each cell that is unread, and returns the error of one that still is.
func (h *Hearing) Read(ctx context.Context, logs *records.Service) error {
	var reading errgroup.Group
	reading.SetLimit(parallelCells)
	for i, places := range h.unread {
		reading.Go(func() error {
			err := h.readCell(ctx, logs, places)
			if err == nil {
				h.unread[i] = nil
			}
			return err
		})
	}
	err := reading.Wait()
	h.unread = slices.DeleteFunc(h.unread, func(places []uint32) bool { return places == nil })
	return err
}

func (h *Hearing) readCell(ctx context.Context, logs *records.Service, places []uint32) error {
	first := h.appeal.Sends[places[0]]
	from, through, wanted := first.Epoch, first.Epoch, map[lane.Send][]uint32{}
	for _, place := range places {
		send := h.appeal.Sends[place]
		from, through, wanted[send] = min(from, send.Epoch), max(through, send.Epoch), append(wanted[send], place)
	}
	return logs.CellBlocks(ctx, first.Cell, from, through, record.OfKinds(record.KindSent), func(d model.CellDigest, block []byte) error {
		for packed := range record.All(block) {
			if packed.Kind() != record.KindSent {
				continue
			}
			send := lane.Send{Cell: d.Cell, Epoch: d.Epoch, Mark: record.SendMark(d.Cell, packed)}
			h.seen.Add(send, struct{}{})
			for _, place := range wanted[send] {
				h.logged[place] = true
			}
		}
		return nil
	})
}

// Answer denies only what is missing from records that were read to their end.
func (h *Hearing) Answer() *meshpb.Audited {
	answer, unread := &meshpb.Audited{Id: h.appeal.ID}, map[model.CellID]bool{}
	for _, places := range h.unread {
		unread[h.appeal.Sends[places[0]].Cell] = true
	}
	for place, send := range h.appeal.Sends {
		switch {
		case h.logged[place]:
		case unread[send.Cell]:
			answer.Unknown = append(answer.Unknown, uint32(place))
		default:
			answer.Denied = append(answer.Denied, uint32(place))
		}
	}
	return answer
}
