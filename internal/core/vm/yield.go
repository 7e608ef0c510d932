package vm

// An operation always finishes before Run returns, but a long one calls
// Config.Yield as it goes, where the host may do other work. Work that cannot be
// cut up is announced to Config.Long first. None of this is
// saved or charged, so it changes no result.

const (
	// yieldFuel is the work between two calls of Yield.
	yieldFuel = 1 << 18
	// largeBytes is the least allocation that is announced to Yield.
	largeBytes = 1 << 20
	// LongFuel is the least work that is announced to Long.
	LongFuel = 1 << 21
)

func (m *Machine) yield(allocating int64) {
	if m.onYield != nil {
		m.onYield(allocating)
	}
}

// announce comes before work that may not yield until it is done.
func (m *Machine) announce(fuel int64) {
	if fuel >= LongFuel && m.onLong != nil {
		m.onLong(fuel)
	}
}

// overrun is the slow path of charge.
func (m *Machine) overrun(fuel int64) {
	m.afford(fuel)
	m.yield(0)
	m.announce(fuel)
	m.patience = min(MaxOpFuel, m.fuel-m.opStart+yieldFuel)
}

// Pace counts work that was paid for in advance, and yields when there has been enough.
func (m *Machine) Pace(fuel int64) {
	if m.paced += fuel; m.paced > yieldFuel {
		m.paced = 0
		m.yield(0)
	}
}

// Footprint returns the live bytes when they were last counted, plus all allocated since.
func (m *Machine) Footprint() int64 { return m.used - m.garbage + int64(len(m.globals))*valueBytes }

// Note adds to Footprint, until the next count, memory that the host has taken unasked by the program.
func (m *Machine) Note(bytes int64) { m.garbage -= bytes }

// Weigh counts the live bytes for Footprint, and returns the fuel that this
// would cost. It is for observers, and must not be called during a save.
func (m *Machine) Weigh() (fuel int64) {
	c := m.count()
	pinned := m.weighNotes(c, true)
	m.garbage = m.used - c.bytes - pinned
	return c.fuel
}
