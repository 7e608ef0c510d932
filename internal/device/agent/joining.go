package agent

// Some equipment takes many circuits as one job. Its driver begins the waiting commands with the running one, and keeps their outcomes for their turns.

// Waiting returns the commands that are next after a running one, up to so many. Call it only during Poll.
func (r reporter) Waiting(running *Command, most int) (next []*Command) {
	w := r.windows[running.Window.id()]
	if w == nil || w.running != running {
		return nil
	}
	for number := w.nextCommand; len(next) < most && w.queued[number] != nil; number++ {
		next = append(next, w.queued[number])
	}
	return next
}

// Join counts the first so many of those as begun, and reports whether they may be. Each is then started as soon as it is next, whatever else would hold it back.
func (r reporter) Join(running *Command, count int) bool {
	next, now := r.Waiting(running, count), r.now()
	if count == 0 || len(next) < count || r.departure != nil || r.wokeAt != 0 || !r.current(now) || !r.trace(next[count-1].sentIn) {
		return false
	}
	for _, command := range next {
		command.Joined = true
	}
	return true
}

// owes reports whether the window's next command was begun with an earlier one.
func (w *window) owes() bool {
	next := w.queued[w.nextCommand]
	return next != nil && next.Joined
}
