// Package backoff has the waits that double with each failure. It reads no clock, so actors can use it.
package backoff

// Waits double from First to Most.
type Waits[D ~int64] struct{ First, Most D }

// After returns the wait that follows the last one, which is 0 before the first.
func (w Waits[D]) After(last D) D {
	if last > w.Most/2 {
		return w.Most
	}
	return max(2*last, w.First)
}

// Nth returns the wait that follows n others.
func (w Waits[D]) Nth(n int) D {
	wait := w.First
	for ; n > 0 && wait < w.Most; n-- {
		wait = w.After(wait)
	}
	return wait
}
