package actor

import "time"

// Agenda holds values until their times come, and yields equal times in the order added.
// Runtimes keep timers in it. The zero value is empty.
type Agenda[T any] struct {
	// The heap holds no pointers, so sifting moves little and needs no write barriers.
	heap   []appointment
	values []T
	free   []int
	added  uint64
}

type appointment struct {
	at    time.Duration
	order uint64
	slot  int
}

func (a appointment) before(b appointment) bool {
	return a.at < b.at || a.at == b.at && a.order < b.order
}

// Add schedules a value.
func (a *Agenda[T]) Add(at time.Duration, value T) {
	a.added++
	next := appointment{at, a.added, len(a.values)}
	if last := len(a.free) - 1; last >= 0 {
		next.slot, a.free = a.free[last], a.free[:last]
		a.values[next.slot] = value
	} else {
		a.values = append(a.values, value)
	}
	i := len(a.heap)
	a.heap = append(a.heap, next)
	for ; i > 0 && next.before(a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = next
}

// Next returns the earliest time, or false if the agenda is empty.
func (a *Agenda[T]) Next() (time.Duration, bool) {
	if len(a.heap) == 0 {
		return 0, false
	}
	return a.heap[0].at, true
}

// Pop removes the earliest value. The agenda must not be empty.
func (a *Agenda[T]) Pop() (value T) {
	slot, size := a.heap[0].slot, len(a.heap)-1
	value, a.values[slot] = a.values[slot], value
	a.free = append(a.free, slot)
	last, i := a.heap[size], 0
	for child := 1; child < size; child = 2*i + 1 {
		if child+1 < size && a.heap[child+1].before(a.heap[child]) {
			child++
		}
		if !a.heap[child].before(last) {
			break
		}
		a.heap[i], i = a.heap[child], child
	}
	a.heap[i] = last
	a.heap = a.heap[:size]
	return value
}
