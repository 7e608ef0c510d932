package replay

import "sync"

// traffic is the replay's view of what its machines send each other.
//
// A machine tells its counts only when it is at rest. If nothing else is under way, and for each pair of machines the
// last counts agree, then none can have been woken since: the first to be woken would have had a message that was not counted.
type traffic struct {
	scheduler *scheduler

	mutex sync.Mutex
	// addresses holds those of the machines that have told theirs.
	addresses map[int]string
	// unheard is sent less received, by sender and receiver. Each entry that is not 0 counts as work under way.
	unheard        [][]uint64
	sent, received [][]uint64
	bytes          uint64
}

func newTraffic(s *scheduler, machines int) *traffic {
	t := &traffic{scheduler: s, addresses: map[int]string{}}
	for range machines {
		t.unheard, t.sent = append(t.unheard, make([]uint64, machines)), append(t.sent, make([]uint64, machines))
		t.received = append(t.received, make([]uint64, machines))
	}
	return t
}

// introduce takes a machine's address. With the last, it returns them all.
func (t *traffic) introduce(machine int, address string) (all []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.addresses[machine] = address; len(t.addresses) == len(t.sent) {
		for i := range t.sent {
			all = append(all, t.addresses[i])
		}
	}
	return all
}

func (t *traffic) count(machine int, sent, received []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	opened := 0
	add := func(entry *uint64, change uint64) {
		if *entry != 0 {
			opened--
		}
		if *entry += change; *entry != 0 {
			opened++
		}
	}
	for other := range t.sent {
		add(&t.unheard[machine][other], sent[other]-t.sent[machine][other])
		add(&t.unheard[other][machine], t.received[machine][other]-received[other])
		t.bytes += sent[other] - t.sent[machine][other]
	}
	t.sent[machine], t.received[machine] = sent, received
	t.scheduler.settle(-opened)
}
