package shard

import "github.com/reprise-grid/reprise/internal/core/cell"

// thread is what a Set is doing at this moment. A cell that is suspended takes its part along.
type thread struct {
	env      *cell.Env // that of the running stack, or between runs, the Set's own
	stack    *stack    // the one that is running
	turn     *slot     // the cell whose turn it is
	running  *slot     // the same, while it may be suspended by Yield
	weighing bool
	// closed has suspended cells unwind.
	closed bool
}

// endRunning follows each call into a cell that may have gone away in it.
func (t *thread) endRunning(sl *slot) {
	if sl.trip != nil {
		sl.trip.end()
	}
	t.running = nil
}

// endTurns must be deferred by takeTurns.
func (t *thread) endTurns() {
	if t.closed {
		if cause := recover(); cause != (abandoned{}) {
			panic(cause)
		}
	}
}

// stack is one run of turns under Governor.Start.
type stack struct {
	task  func(env *cell.Env, pause func())
	fuel  int64
	pause func()
	// owner is the cell that was suspended on it. The stack ends with that cell's turn.
	owner *slot
}

// runOnStack takes turns on a stack that can be left to a cell in mid-operation.
func (g *Governed) runOnStack(fuel int64) {
	if g.spareStack == nil {
		g.spareStack = g.newStack()
	}
	st := g.spareStack
	st.fuel = fuel
	if resume := g.governor.Start(st.task); st.owner != nil {
		st.owner.resume, g.spareStack = resume, nil
	}
	g.sendAway()
}

func (g *Governed) newStack() *stack {
	st := new(stack)
	st.task = func(env *cell.Env, pause func()) {
		st.pause, env.Surroundings = pause, g.home.Surroundings
		g.switchTo(st, env)
		g.takeTurns(st.fuel)
		g.switchTo(nil, g.home)
		env.Vacate()
	}
	return st
}

// switchTo has the Set go on with another stack. It keeps its buffers for records, whose sizes count in the cells' footprints.
func (g *Governed) switchTo(st *stack, env *cell.Env) {
	if g.stack = st; env != g.env {
		env.TakeBlocks(g.env)
		g.env = env
	}
}

// continueTurn gives a suspended cell a turn.
func (g *Governed) continueTurn(sl *slot) {
	sl.queued = false
	st, env := g.stack, g.env
	sl.resume()
	g.switchTo(st, env)
}

// abandoned unwinds the stack of a cell that was suspended when its Set was closed.
type abandoned struct{}

// yield is called from deep within the running cell.
func (g *Governed) yield(allocating int64) {
	sl := g.running
	if sl == nil {
		return
	}
	if allocating == 0 {
		g.giveWay(sl)
	}
	for !g.weighing && !g.mayRun(sl, allocating, false) {
		g.hold(sl)
		g.suspend(sl)
	}
}

// giveWay ends a cell's turn in the middle of its work.
func (g *Governed) giveWay(sl *slot) {
	g.fuel += sliceFuel
	g.charge(sl, g.fuel-sl.chargedAt)
	sl.chargedAt = g.fuel
	g.enqueue(sl)
	g.suspend(sl)
}

func (g *Governed) suspend(sl *slot) {
	p := g.stepAside(sl)
	p.stack.pause()
	g.stepBack(sl, p)
}

// place is what a suspended cell needs to carry on. Its work in progress stays in its Env.
type place struct {
	stack    *stack
	env      *cell.Env
	running  *slot
	weighing bool
}

// stepAside readies the Set to go on without the cell whose turn it is.
func (g *Governed) stepAside(sl *slot) place {
	g.charge(sl, g.fuel-sl.chargedAt)
	p := place{g.stack, g.env, g.running, g.weighing}
	g.switchTo(nil, g.home)
	p.stack.owner, g.turn, g.running, g.weighing = sl, nil, nil, false
	return p
}

// stepBack undoes stepAside, once the cell has its turn again.
func (g *Governed) stepBack(sl *slot, p place) {
	if g.closed {
		panic(abandoned{})
	}
	g.switchTo(p.stack, p.env)
	sl.chargedAt, g.turn, g.running, g.weighing = g.fuel, sl, p.running, p.weighing
}
