package vm

// Each round of mix needs the result of the one before, which leaves most of a
// processor idle: four independent chains take hardly longer than one. A host with
// several machines to run can therefore stop each just before a long mix, and have
// Overlap work on them together.
//
// None of this is state. The thread is paused as a lack of fuel would pause it, and
// what Overlap leaves is a note of how far the mix of one number has come.

const (
	// OverlapWidth is how many machines Overlap can work on at once.
	OverlapWidth = 4
	// overlapRounds is the shortest mix that is worth a pause.
	overlapRounds = 64
)

// chain says that mixing start for rounds gives the same as mixing value for left.
type chain struct{ start, rounds, value, left uint64 }

// RunToMix is Run, but may also pause just before a long mix, and reports whether it did.
// The next call then gets past that mix, whether or not Overlap has worked on it.
func (m *Machine) RunToMix(t *Thread, fuel int64) (_ Result, atMix bool) {
	m.stopsAtMix = true
	result := m.Run(t, fuel)
	atMix, m.stopsAtMix = !m.stopsAtMix, false
	return result, atMix
}

// Overlap works on the mixes at which up to OverlapWidth machines have paused, until
// one of them is done. It returns the position of that machine.
func Overlap(machines []*Machine) (done int) {
	var values [OverlapWidth]uint64
	for i, m := range machines {
		if values[i] = m.ahead.value; m.ahead.left < machines[done].ahead.left {
			done = i
		}
	}
	if len(machines) == 1 {
		return 0 // it is as fast by itself
	}
	rounds := machines[done].ahead.left
	a, b, c, d := values[0], values[1], values[2], values[3]
	for range rounds {
		a, b, c, d = mix(a), mix(b), mix(c), mix(d)
	}
	values = [...]uint64{a, b, c, d}
	for i, m := range machines {
		m.ahead.value, m.ahead.left = values[i], m.ahead.left-rounds
	}
	return done
}
