package main

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

type entry struct {
	log, index, commit int
	items              []byte
}

// replicate saves an entry, and feeds the twins with those that it shows to have committed.
func (p *process) replicate(e entry) {
	p.env.Send(actor.Addr{Node: nodeOf(p.self), Port: actor.PortLog}, e)
	if p.replica(e.log, 1) != p.self {
		return
	}
	l := &p.logs[e.log]
	for l.unfed = append(l.unfed, e); l.unfed[0].index <= e.commit; l.unfed = l.unfed[1:] {
		for r := reader(l.unfed[0].items); len(r) > 0; {
			it := r.item()
			p.out.item(p.twin(it.last().shard), p.twinGap, twinRecord, &it)
		}
	}
}

// saved answers the orderers. Under both designs together, it also answers each agent that has an item in the entry.
func (p *process) saved(entries []entry) {
	for _, e := range entries {
		seat := (p.self - p.replica(e.log, 0) + p.journals) % p.journals
		vote := receipt{e.index, 1 << seat, token(e.log, e.index, seat)}
		p.out.receipt(p.orderer(e.log), 0, savedRecord, e.log, vote)
		var told []int
		for r := reader(e.items); p.ahead && p.direct && len(r) > 0 && len(told) < p.agents; {
			if agent := r.item().agent; !slices.Contains(told, agent) {
				told = append(told, agent)
				p.out.receipt(agent, p.offerGap, savedRecord, e.log, vote)
			}
		}
	}
}

// writer syncs the entries of all of a node's logs together. Like the product's, it writes over
// blocks that were filled in advance. Nothing reads them back, so the file is a ring.
type writer struct {
	env         actor.Env
	file        disk.File
	size, where int
	entries     []entry
	buf         []byte
	syncs       *atomic.Int64
}

func (w *writer) Receive(_ actor.Addr, msg any) {
	e := msg.(entry)
	w.entries, w.buf = append(w.entries, e), appendBytes(appendInts(w.buf, e.log, e.index), e.items)
}

func (w *writer) Flush() {
	if len(w.entries) == 0 {
		return
	}
	if err := writeSynced(w.file, w.buf, w.where); err != nil {
		w.env.Fail(err)
		return
	}
	w.syncs.Add(1)
	w.env.Send(actor.Addr{Node: w.env.Self().Node, Port: actor.PortMain}, w.entries)
	w.where, w.entries, w.buf = (w.where+len(w.buf))%w.size, nil, w.buf[:0]
}

func writeSynced(file disk.File, data []byte, where int) error {
	_, err := file.WriteAt(data, int64(where))
	return errors.Join(err, file.Sync())
}
