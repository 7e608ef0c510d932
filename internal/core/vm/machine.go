package vm

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

// Config is the part of a machine that is not saved.
type Config struct {
	// Host provides the functions that the program names. It may be nil.
	Host *Host
	// MemoryLimit bounds live data, in bytes. Zero means DefaultMemoryLimit.
	MemoryLimit int64
	// Roots reports every thread and value that the host keeps, and the bytes
	// of its own records. It is called, rarely, from within Run and from any
	// method of Machine that returns an error.
	Roots func(c *Census)
	// Scratch may be shared by the machines of one goroutine. If it is nil, the machine has its own.
	Scratch *Scratch
	// Yield, if set, is called now and then during a long operation, with 0, and before a large
	// allocation, with its size. It may use only Footprint, and must leave Scratch as it found it.
	Yield func(allocating int64)
	// Long, if set, is called before work of about that much fuel that may not call Yield. The host
	// can move to another thread there, as the machine touches only itself and its Scratch.
	Long func(fuel int64)
	// Owner becomes Machine.Owner.
	Owner any
}

// Machine is one running instance of a program: its globals, and the fuel and
// memory accounts that its threads share.
type Machine struct {
	// Postmortem makes Run fill in Error.Postmortem. It changes no result.
	Postmortem bool

	// Owner is for the host's use.
	Owner any

	program   *Program
	rules     rules.Set // the program's
	hostFuncs []*builtin
	roots     func(c *Census)
	onYield   func(allocating int64)
	onLong    func(fuel int64)
	limit     int64

	// Saved state.
	globals   []Value
	frozen    bool
	fuel      int64 // all that was ever charged
	used      int64 // live bytes at the last census, plus all allocated since
	threshold int64 // the value of used beyond which a census is due

	// Scratch space.
	running    *Thread
	movedFrame bool   // see runQuick
	opStart    int64  // fuel when the current operation began
	patience   int64  // the fuel that an operation uses before it next yields
	paced      int64  // see Pace
	garbage    int64  // the part of used that Weigh found dead
	nextMark   header // above every mark in every object
	// snapshot is the one that is being made, if any.
	snapshot *Snapshot
	owed     owedCopies
	// noting is the snapshot that takes note of changes, if any. It is saved by its host. changing is the last dict or set that was to be changed.
	noting   *Snapshot
	changing Value
	*Scratch
}

// NewMachine returns a machine whose top level has not yet run.
func NewMachine(program *Program, config Config) (*Machine, error) {
	limit := cmp.Or(config.MemoryLimit, DefaultMemoryLimit)
	if limit < 0 || limit > maxMemoryLimit {
		return nil, fmt.Errorf("memory limit %d is not between 0 and %d bytes", limit, int64(maxMemoryLimit))
	}
	m := &Machine{
		Owner: config.Owner, program: program, rules: program.rules, roots: config.Roots, onYield: config.Yield, onLong: config.Long, limit: limit,
		globals: make([]Value, len(program.globals)), threshold: limit, patience: yieldFuel, nextMark: 1,
	}
	if m.Scratch = config.Scratch; m.Scratch == nil {
		m.Scratch = new(Scratch)
	}
	for _, standIn := range program.hostFuncs {
		if config.Host == nil || config.Host.funcs[standIn.name] == nil {
			return nil, fmt.Errorf("%s calls %s, which this release does not provide", program.filename, standIn.name)
		}
		m.hostFuncs = append(m.hostFuncs, config.Host.funcs[standIn.name])
	}
	return m, nil
}

// Program returns the program that m runs.
func (m *Machine) Program() *Program { return m.program }

// Rules returns those that the program was compiled under. They fix its language and its prices for life.
func (m *Machine) Rules() rules.Set { return m.rules }

// Global returns a global variable, or the absent Value if it is not set.
func (m *Machine) Global(name string) Value {
	if i := slices.Index(m.program.globals, name); i >= 0 {
		return m.globals[i]
	}
	return Value{}
}

// Fuel returns all the fuel charged so far, inside Run and outside it.
func (m *Machine) Fuel() int64 { return m.fuel }

// Charge adds the host's own work to the fuel account. Call it before the work.
func (m *Machine) Charge(fuel int64) error {
	if m.running == nil || m.used > m.threshold || fuel > m.patience-(m.fuel-m.opStart) {
		return m.guarded(func() { m.charge(fuel) })
	}
	m.fuel += fuel
	return nil
}

// guarded runs an operation for the host.
func (m *Machine) guarded(operation func()) (err error) {
	defer catch(&err)
	m.enter()
	operation()
	return nil
}

// charge pays for work that is about to be done.
func (m *Machine) charge(fuel int64) {
	if fuel > m.patience-(m.fuel-m.opStart) {
		m.overrun(fuel)
	}
	m.fuel += fuel
}

// afford checks that the current operation could pay that much more.
func (m *Machine) afford(fuel int64) {
	if fuel > MaxOpFuel-(m.fuel-m.opStart) {
		panic(errTooCostly())
	}
}

func errTooCostly() *Error {
	return Errorf(CodeCost, "one operation needs more than %d fuel; split the work into smaller steps", MaxOpFuel)
}

// chargeVisit pays for reading an object during a traversal. One that has gone
// on for long has outgrown the processor's cache.
func (m *Machine) chargeVisit() {
	const cachedFuel = 1 << 20
	m.charge(fuelVisit + fuelCacheMiss*int64(count(m.fuel-m.opStart > cachedFuel)))
}

// price returns what some work cost in semantics 1, or what it costs since it was made quicker.
func (m *Machine) price(first, since int64) int64 {
	if m.rules.HasShortCuts() {
		return since
	}
	return first
}

func (m *Machine) chargeEach(n int, fuel int64) { m.charge(product(n, fuel)) }
func (m *Machine) chargeBytes(n int)            { m.charge(int64(n) / bytesPerFuel) }

// product multiplies sizes that are not negative. It saturates far above every
// limit, and far enough below overflow that results can be added.
func product(n int, each int64) int64 {
	const huge = 1 << 56
	if (int64(n)|each)>>28 != 0 && each != 0 && int64(n) > huge/each {
		return huge
	}
	return int64(n) * each
}

// enter begins an operation that the host asked for.
func (m *Machine) enter() {
	if m.running == nil {
		m.opStart, m.patience = m.fuel, yieldFuel
	}
	m.settle()
}
