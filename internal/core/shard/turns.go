package shard

const (
	// sliceFuel is how long one cell runs before the next has its turn.
	sliceFuel = 200_000
	// lightFuel is how long light cells may keep the heavy ones waiting.
	lightFuel = 2 * sliceFuel
	// passingTurns are enough for a cell that is back from computing to hand over what it has sent, end its epoch, and leave again.
	passingTurns = 3
)

// turns orders the cells that have work. A cell is heavy from when it has used up a slice until it has caught up.
// Light cells go first, so they wait for one slice however many heavy ones there are.
type turns struct {
	light, heavy queue[*slot]
	// passing cells are between two stays on other cores, and go first for passingTurns in a row. They need little here, and their core idles meanwhile.
	passing    queue[*slot]
	lightSpent int64 // fuel, since the last turn of another kind
	savedLast  bool
	passed     int // turns of passing cells in a row
}

func (t *turns) enqueue(sl *slot) {
	switch {
	case sl.queued, sl.away: // One that is away gets a turn when it is back.
		return
	case sl.passes > 0:
		sl.passes--
		t.passing.push(sl)
	case sl.spent < sliceFuel:
		t.light.push(sl)
	default:
		t.heavy.push(sl)
	}
	sl.queued = true
}

func (t *turns) waiting() bool { return t.passing.len()+t.light.len()+t.heavy.len() > 0 }

// Rested reports whether a new cell would be the next to run, but for a slice of another's.
func (t *turns) Rested() bool { return t.light.len() == 0 }

// next picks a cell, or with nil, the checkpoints. They share the turns of the heavy cells, if they have work.
func (t *turns) next(saving bool) *slot {
	if t.passing.len() > 0 && (t.passed < passingTurns || t.light.len()+t.heavy.len() == 0 && !saving) {
		t.passed++
		return t.passing.pop()
	}
	t.passed = 0
	if t.light.len() > 0 && (t.lightSpent < lightFuel || t.heavy.len() == 0 && !saving) {
		return t.light.pop()
	}
	t.lightSpent = 0
	if t.savedLast = saving && (!t.savedLast || t.heavy.len() == 0); t.savedLast {
		return nil
	}
	return t.heavy.pop()
}

// charge counts fuel that a cell has used on the Set's thread.
func (t *turns) charge(sl *slot, fuel int64) {
	if sl.spent < sliceFuel {
		t.lightSpent += fuel
	}
	sl.spend(fuel)
}
