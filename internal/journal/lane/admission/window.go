package admission

import "time"

// window bounds the work that has been admitted and is not finished. It learns its size from how long that work takes, so no cost need be known.
// Work that was admitted behind n others, and took a time t, shows that n × goal / t would have taken the goal.
type window struct {
	size, least int
	// It grows at most once in each growEvery, and next at growsAt.
	growEvery, growsAt time.Duration
	// took is the time of the latest batch that has finished.
	took time.Duration
	// taken is the work that has had its turn. As much again may pass those who wait, and is counted in passing.
	taken, passing int
	// batches are oldest first. The first stage is done with so many of them.
	batches []batch
	staged  int
}

// A batch is the work of one epoch of the control lane, or of one entry of a data lane.
type batch struct {
	position       uint64
	taken, passing int
	// ahead is all that had had its turn by the batch's end.
	ahead             int
	began, stageEnded time.Duration
}

// room returns how much more may have its turn in a batch, which may take that share of the window.
// Were the window all one batch, the grid would idle from its end until the next one's seal.
func (w *window) room(position uint64, share float64) int {
	most := int(share * float64(w.size))
	if last := len(w.batches) - 1; last >= 0 && w.batches[last].position == position {
		most -= w.batches[last].taken
	}
	return min(most, w.size-w.taken)
}

// letsPass reports whether there is room for one who has nothing waiting.
func (w *window) letsPass(work int) bool { return w.passing+work <= w.size }

func (w *window) add(position uint64, work int, passing bool, now time.Duration) {
	if work == 0 {
		return
	}
	if last := len(w.batches) - 1; last < w.staged || w.batches[last].position != position {
		w.batches = append(w.batches, batch{position: position, began: now})
	}
	b := &w.batches[len(w.batches)-1]
	if passing {
		b.passing, w.passing = b.passing+work, w.passing+work
	} else {
		b.taken, w.taken = b.taken+work, w.taken+work
	}
	b.ahead = w.taken
}

// finish takes the position that the first stage has reached. The second takes lag more.
func (w *window) finish(position uint64, lag, goal, now time.Duration) {
	for ; w.staged < len(w.batches) && w.batches[w.staged].position <= position; w.staged++ {
		w.batches[w.staged].stageEnded = now
	}
	before := w.size
	for ; w.staged > 0 && w.batches[0].stageEnded+lag <= now; w.staged-- {
		b := w.batches[0]
		w.batches, w.taken, w.passing = w.batches[1:], w.taken-b.taken, w.passing-b.passing
		// Quick work shows little of how much more there is time for, so it at most doubles the window.
		w.took = max(now-b.began, goal/4)
		if fits := int(int64(b.ahead) * int64(goal) / int64(w.took)); w.took > goal {
			// A trickle is late for other reasons, and says nothing of a burst. It counts only if the window has filled behind it.
			used := b.ahead
			if 2*used < w.size {
				used = b.taken + w.taken
			}
			if 2*used >= w.size {
				w.size = max(w.least, min(w.size, int(int64(used)*int64(goal)/int64(w.took))))
			}
		} else if fits > w.size && now >= w.growsAt {
			w.size, w.growsAt = min(fits, 2*w.size), now+w.growEvery
		}
	}
	if w.size < before && w.passing > w.size {
		w.clearPass()
	}
}

// clearPass counts what has passed as having had its turn. It passed a larger window, and would shut out newcomers until it is finished.
func (w *window) clearPass() {
	for i := range w.batches {
		b := &w.batches[i]
		b.taken, b.passing = b.taken+b.passing, 0
	}
	w.taken, w.passing = w.taken+w.passing, 0
}

// each returns the time between the turns of two units of work. A window that can shrink no further takes longer than its goal.
func (w *window) each(goal time.Duration) time.Duration {
	if w.size == w.least {
		goal = max(goal, w.took)
	}
	return goal / time.Duration(w.size)
}
