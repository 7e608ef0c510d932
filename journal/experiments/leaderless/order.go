package main

import (
	"slices"
	"time"
)

// ordering is the state of a lane's leader, or of a worker that orders its own log.
type ordering struct {
	pending  []item
	index    int
	sealedAt time.Duration
	// fed lists, for each uncommitted entry, the workers that may be holding crossings for it.
	fed [][]int
	buf []byte
}

// seal makes an entry of the pending items, and sends it to the replicas and the first copies at once. It returns when it is next due.
func (p *process) seal(now time.Duration) time.Duration {
	if len(p.pending) == 0 {
		return never
	} else if due := p.sealedAt + p.entryGap; due > now {
		return due
	}
	p.index, p.sealedAt, p.buf = p.index+1, now, p.buf[:0]
	log := p.logOf(p.pending[0].last().shard)
	var fed []int
	for i := range p.pending {
		it := &p.pending[i]
		it.last().index = p.index
		if p.buf = it.append(p.buf); p.direct {
			p.run(*it)
			continue
		}
		worker := p.first(it.last().shard)
		if p.out.item(worker, 0, feedRecord, it); !slices.Contains(fed, worker) {
			fed = append(fed, worker)
		}
	}
	if p.pending = p.pending[:0]; !p.direct && !p.ahead {
		p.fed = append(p.fed, fed)
	}
	for seat := range replicas {
		b := p.out.begin(p.replica(log, seat), 0, entryRecord)
		*b = appendBytes(appendInts(*b, log, p.index, p.logs[log].committed.index), p.buf)
	}
	return never
}

// announce tells of a leader's commit: today to the workers that hold crossings, and under A to the leaders that hold replies.
func (p *process) announce(log int, committed receipt) {
	if !p.ahead {
		for _, worker := range p.fed[0] {
			p.out.receipt(worker, p.entryGap, commitRecord, log, committed)
		}
		p.fed = p.fed[1:]
		return
	}
	for other := range p.lanes {
		if other != log {
			p.out.receipt(p.orderer(other), p.offerGap, commitRecord, log, committed)
		}
	}
}
