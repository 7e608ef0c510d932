package live

import (
	"slices"
	"sync"
	"time"
)

// unhurried holds the peers whose frames wait for company, and sends those that find none in time.
type unhurried struct {
	node *Node

	mu    sync.Mutex
	peers []*peer
	alarm *time.Timer
	// alarmAt is the uptime that the alarm is set for, or 0.
	alarmAt time.Duration
}

// add makes sure that a peer is looked at by that uptime.
func (u *unhurried) add(p *peer, due time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !p.listed {
		p.listed, u.peers = true, append(u.peers, p)
	}
	u.wakeBy(due)
}

func (u *unhurried) wakeBy(due time.Duration) {
	if u.alarmAt != 0 && u.alarmAt <= due {
		return
	}
	u.alarmAt = due
	if wait := due - u.node.uptime(); u.alarm == nil {
		u.alarm = time.AfterFunc(wait, u.sendDue)
	} else {
		u.alarm.Reset(wait)
	}
}

func (u *unhurried) sendDue() {
	var later chores
	u.mu.Lock()
	u.alarmAt = 0
	now := u.node.uptime()
	u.peers = slices.DeleteFunc(u.peers, func(p *peer) bool {
		due := p.dueAt(now)
		if p.listed = due > now; p.listed {
			u.wakeBy(due)
		} else if due != 0 {
			later.addPeer(p)
		}
		return !p.listed
	})
	u.mu.Unlock()
	later.run()
}
