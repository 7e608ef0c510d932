package cell

import (
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// View is a cell as a debugger shows it. It shares nothing with the cell.
type View struct {
	Cell      model.CellID
	Finishing bool
	// Fuel is all that the cell has used.
	Fuel         int64
	Globals      []vm.Variable
	Processes    []ProcessView
	Reservations []ReservationView
	// Unanswered names the links on which a call or request is open.
	Unanswered []string
}

// ProcessView is one process of a View.
type ProcessView struct {
	PID        uint64
	Name       string
	Domain     reprisev1.Domain
	Supervisor int
	// State is "runnable", "running", "failed", or the call that it waits in, such as "recv".
	State string
	// Until is the end of its sleep or timeout, or 0.
	Until   model.Time
	Stack   []vm.Frame
	Mailbox []MessageView
}

// MessageView is a message that its process has not taken.
type MessageView struct {
	Kind   string
	Sender uint64
	Tag    int64
	// Value is abbreviated.
	Value string
}

// ReservationView is a reservation that is asked for or granted.
type ReservationView struct {
	ID         uint64
	Holder     uint64
	Device     string
	Granted    bool
	Start, End model.Time
	// Commands counts those without an outcome.
	Commands int
}

var waitNames = [...]string{waitMessage: "recv", waitSleep: "sleep", waitBooking: "book", waitAnswer: "call", waitOutcome: "run"}

// Inspect describes the cell, or returns nil if it is not live. It changes nothing.
func (c *Cell) Inspect() *View {
	if c.m == nil {
		return nil
	}
	view := &View{Cell: c.id, Finishing: c.phase != accepting, Fuel: c.spent()}
	for _, name := range c.program.compiled.Globals() {
		if v := c.m.Global(name); !v.IsAbsent() && v.Kind() != vm.KindFunction {
			view.Globals = append(view.Globals, vm.Variable{Name: name, Value: v.String()})
		}
	}
	for p := range c.processes.all {
		shown := p.view(c.m)
		if p == c.wrecked && len(shown.Stack) == 0 {
			shown.State, shown.Stack = "failed", c.wreck
		}
		view.Processes = append(view.Processes, shown)
	}
	for _, l := range c.links {
		if l.calls.len() > 0 {
			view.Unanswered = append(view.Unanswered, l.name)
		}
	}
	for id, r := range c.reservations.entries {
		if id == r.id && r.held() {
			view.Reservations = append(view.Reservations, ReservationView{
				ID: id, Holder: r.holder, Device: r.device(), Granted: r.state == granted,
				Start: r.window.start, End: r.window.end, Commands: len(r.commands),
			})
		}
	}
	return view
}

func (p *process) view(machine *vm.Machine) ProcessView {
	view := ProcessView{
		PID: p.pid, Name: p.name, Domain: p.domain, Supervisor: p.supervisor, State: "runnable", Until: p.at, Stack: machine.Stack(&p.thread),
	}
	switch p.state {
	case stateWaiting:
		view.State = waitNames[p.wait]
	case stateRunning:
		view.State = "running"
	}
	if p.handed != nil {
		view.Mailbox = append(view.Mailbox, p.handed.view())
	}
	for m := p.mailbox.head; m != nil; m = m.next {
		view.Mailbox = append(view.Mailbox, m.view())
	}
	return view
}

func (m *message) view() MessageView {
	view := MessageView{Kind: kindNames[m.kind], Sender: m.sender, Tag: m.tag, Value: "None"}
	if !m.value.IsAbsent() {
		view.Value = m.value.String()
	} else if m.unread != nil {
		view.Value = fmt.Sprintf("<%d bytes of borrowed results>", m.unread.Len())
	}
	return view
}
