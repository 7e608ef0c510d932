package cell

// cellBytes is about what a live cell takes before its program has allocated anything.
const cellBytes = 2 << 10

// Footprint returns about how much memory the cell holds. It includes garbage made since the last Weigh.
func (c *Cell) Footprint() int64 {
	if c.m == nil {
		return 0
	}
	return cellBytes + c.m.Footprint() + int64(cap(c.records))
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

// Tidy drops what the last calls left in the scratch space, which no cell's Footprint would show.
func (e *Env) Tidy() { e.machines.Forget() }

// SetAside lets other cells run while one is inside Yield. That cell's work in progress
// stays in the scratch space that is taken away, and restore brings it back.
func (e *Env) SetAside() (restore func()) {
	taken := *e
	*e = Env{Programs: e.Programs, Sink: e.Sink, Observer: e.Observer, Yield: e.Yield}
	return func() { *e = taken }
}
