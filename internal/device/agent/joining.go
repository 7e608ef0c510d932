package agent

// Some equipment takes many circuits as one job. Its driver begins the waiting commands with the running one, and answers them in order.
// Each outcome says whether the next command was among them, so that one is running from then on, and is never started again.

// Waiting returns the commands that are next after a running one, up to so many. Call it only during Poll.
func (r reporter) Waiting(running *Command, most int) (next []*Command) {
	w := r.windows[running.Window.id()]
	if w == nil || w.running != running {
		return nil
	}
	for number := w.nextCommand; len(next) < most && w.queued[number] != nil && number > w.withdrawnThrough; number++ {
		next = append(next, w.queued[number])
	}
	return next
}

// Join reports whether the first so many of those may be begun now. A successor takes it that they were.
func (r reporter) Join(running *Command, count int) bool {
	next, now := r.Waiting(running, count), r.now()
	return count > 0 && len(next) == count && r.departure == nil && r.wokeAt == 0 && r.current(now) && r.trace(next[count-1].sentIn)
}

// goOn follows the outcome of a command with which the next was begun.
func (a *Agent) goOn(w *window, ended *Command) {
	a.takeNext(w.answeredAt, w).stopped = ended.stopped
}
