package runner

// Tally counts a circuit's outcomes while they fit in a result.
type Tally struct {
	// Counts is nil once they do not.
	Counts       map[string]int
	shots, bytes int
}

// Add reports whether the counts still fit.
func (t *Tally) Add(bits string) bool {
	if t.shots == 0 {
		t.Counts = map[string]int{}
	} else if t.Counts == nil {
		return false
	}
	t.shots++
	t.Counts[bits]++
	switch t.Counts[bits] {
	case 1:
		t.bytes += len(bits) + len(`"":1,`)
	case 10, 100, 1000, 10_000, 100_000, 1_000_000:
		t.bytes++
	}
	if t.bytes > ResultRoom {
		t.Counts = nil
	}
	return t.Counts != nil
}

// BoundToOverflow reports whether outcomes so rarely repeat that so many shots will not fit.
func (t *Tally) BoundToOverflow(shots int) bool {
	const leastShots = 4096
	return t.shots >= leastShots && len(t.Counts) == t.shots && int64(t.bytes)*int64(shots)/int64(t.shots) > ResultRoom
}

// Fit is how many shots are sure to fit.
func (t *Tally) Fit(bits string) int { return ResultRoom / (len(bits) + len(`"":1,`)) }
