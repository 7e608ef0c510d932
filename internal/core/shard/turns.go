package shard

const (
	// sliceFuel is how long one cell runs before the next has its turn.
	sliceFuel = 200_000
	// lightFuel is how long light cells may keep the heavy ones waiting.
	lightFuel = 2 * sliceFuel
)

// turns orders the cells that have work. A cell is heavy from when it has used up a slice until it has caught up.
// Light cells go first, so they wait for one slice however many heavy ones there are.
type turns struct {
	light, heavy queue[*slot]
	lightSpent   int64 // fuel, since the last turn of another kind
	savedLast    bool
}

func (t *turns) enqueue(sl *slot) {
	if !sl.queued {
		sl.queued = true
		if sl.spent < sliceFuel {
			t.light.push(sl)
		} else {
			t.heavy.push(sl)
		}
	}
}

func (t *turns) waiting() bool { return t.light.len() > 0 || t.heavy.len() > 0 }

// next picks a cell, or with nil, the checkpoints. They share the turns of the heavy cells, if they have work.
func (t *turns) next(saving bool) *slot {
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
