package cell

// cellBytes is about what a live cell takes before its program has allocated anything, with peerBytes for each part of its job.
const cellBytes, peerBytes = 2 << 10, 16

// Footprint returns about how much memory the cell holds. It includes garbage made since the last Weigh.
func (c *Cell) Footprint() int64 {
	if c.m == nil {
		return 0
	}
	return cellBytes + c.m.Footprint() + c.loan.outcomes.bytes + int64(c.loan.streams.of.Len()*LentStreamBytes+cap(c.records)+len(c.argsJSON)+c.parts*peerBytes)
}

// Weigh takes the garbage out of Footprint, and returns the work that this was, in fuel.
// It changes no output. It must not be called while a Saver is unfinished.
func (c *Cell) Weigh() (fuel int64) {
	if c.m == nil {
		return 0
	}
	return c.m.Weigh()
}

func (c *Cell) yield(allocating int64) {
	if c.env.Yield != nil {
		c.env.Yield(allocating)
	}
}

func (c *Cell) long(fuel int64) {
	if c.env.Long != nil {
		c.env.Long(fuel)
	}
}

// Vacate drops all that refers to cells or to their owner, so that others can have the Env. Each cell must Use one before it goes on.
func (e *Env) Vacate() {
	e.machines.Forget()
	e.Surroundings, e.crossing.Body = Surroundings{}, nil
}

// Use has the cell work in another Env from now on. It must not be called from within the cell.
func (c *Cell) Use(env *Env) {
	if c.env != env {
		if c.env = env; c.m != nil {
			c.m.Scratch = &env.machines
		}
	}
}

// pace follows each round of a loop that may go through all of a cell's processes or reservations.
func (c *Cell) pace() {
	if c.m != nil {
		c.m.Pace(fuelRare)
		c.growRecords()
	}
}
