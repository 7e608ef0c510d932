package cell

import (
	"cmp"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// host is the functions that programs can call. Languages before the queue had fewer parameters, and their errors say so.
var (
	host             = newHost(queueOptions, ", wait?", ", once?, packed?, follows?, timed?, joins?, withdraws?")
	hostBeforeTimes  = newHost(queueOptions, ", wait?", ", once?, packed?, follows?")
	hostBeforeChains = newHost(queueOptions, ", wait?", ", once?, packed?")
	hostBeforeQueue  = newHost("", "", "")
)

const queueOptions = ", queue?, priority?, deadline?, idle?, needs?"

func hostOf(language rules.Set) *vm.Host {
	if language.TimesCommands() {
		return host
	} else if language.ChainsCommands() {
		return hostBeforeTimes
	} else if language.QueuesFairly() {
		return hostBeforeChains
	}
	return hostBeforeQueue
}

func newHost(moreOfBook, moreOfRefresh, moreOfRun string) *vm.Host {
	return vm.NewHost(
		passive("me", "", func(c *Cell, _ *arguments) (vm.Value, error) { return vm.Int(int64(c.step.process.pid)), nil }),
		passive("job", "", func(c *Cell, _ *arguments) (vm.Value, error) { return vm.Int(int64(c.id.Job())), nil }),
		passive("part", "", func(c *Cell, _ *arguments) (vm.Value, error) { return vm.Int(int64(c.id.Part())), nil }),
		passive("parts", "", func(c *Cell, _ *arguments) (vm.Value, error) { return vm.Int(int64(c.parts)), nil }),
		passive("now", "", func(c *Cell, _ *arguments) (vm.Value, error) { return timeValue(c.now), nil }),
		passive("pid", "part, n", hostPID),
		borrowing(passive("emit", "name, value", hostEmit)),
		borrowing(passive("emit_each", "name, values", hostEmitEach)),
		passive("print", "*, **", hostPrint),

		active("spawn", "fn, *, **", hostSpawn),
		active("supervisor", "restarts?, within?, strategy?, parent?", hostSupervisor),
		active("at_exit", "fn", hostAtExit),
		active("sleep", "seconds", hostSleep),
		borrowing(active("send", "pid, value, tag?, key?, origin?", hostSend)),
		active("recv", "timeout?, kind?", hostRecv),
		active("listen", "pids", hostListen),
		borrowing(active("reply", "origin, value?, tag?", hostReply)),
		borrowing(active("call", "link, value, key?, tag?, timeout?", hostCall)),
		borrowing(active("request", "link, value, key?, tag?, origin?", hostRequest)),
		// spread sends each result straight to its part, which saves one commit in four on a wide job's route. It is off, as every part must
		// then listen, and the holder pays for telling each: set it in a job of several parts (journal/spread-results.md).
		active("book", "device, seconds, at?, avoid?, to?, wait?, at_least?, movable?, spread?"+moreOfBook, hostBook),
		active("release", "reservation", hostRelease),
		active("refresh", "reservation"+moreOfRefresh, hostRefresh),
		// stream keeps the shots that were taken before a window's end, and lifts the limit on a result's size. It is off, as the program
		// must handle many messages: set it for long or large commands. It gains no speed: a million shots took 24.1 s against 18.8
		// (journal/long-commands.md).
		// once gets the outcome from an agent that was only silent. It is off, as a dead agent then costs a minute instead of 5 s: set it
		// if a second run costs more than that wait (journal/bugs/a-scripts-command-ran-twice.md).
		// follows lets a program send commands ahead and still try a failed one again in its place. It is off, as one bad command then
		// fails those behind it: set it if their order matters (journal/lists-of-circuits.md).
		// timed has the agent state for how long the device works on the command. It is off, as that takes further results: set it
		// to count or limit that time (journal/bugs/a-drain-used-up-a-jobs-time.md).
		// joins lets a command that follows share a vendor's job with those before it. It is off, as the command then runs even if one of
		// those fails: set it if only their order matters (journal/lists-of-circuits.md).
		// withdraws is how a program takes back what it has sent ahead, without giving up its window (journal/bugs/cancelled-commands-ran.md).
		active("run", "reservation, command, shots?, inputs?, stream?, wait?"+moreOfRun, hostRun),
	)
}

// hostNames returns the functions that a program may name under some rules.
func hostNames(set rules.Set) []string {
	return slices.DeleteFunc(host.Names(), func(name string) bool { return name == "refresh" && !set.SharesFreedTime() })
}

type hostFunc func(c *Cell, a *arguments) (vm.Value, error)

// passive defines a function that may be called anywhere.
func passive(name, params string, fn hostFunc) vm.HostFunc { return define(name, params, fn, false) }

// active defines a function for processes only: not for the top level, nor for at_exit.
func active(name, params string, fn hostFunc) vm.HostFunc { return define(name, params, fn, true) }

// borrowing marks a function that keeps only copies or encodings of its arguments.
func borrowing(f vm.HostFunc) vm.HostFunc {
	f.Borrows = true
	return f
}

func define(name, params string, fn hostFunc, active bool) vm.HostFunc {
	return vm.HostFunc{Name: name, Params: params, Fn: func(call *vm.Call) (vm.Value, error) {
		c := call.Machine.Owner.(*Cell)
		switch {
		case active && c.argsJSON != "":
			return vm.None, vm.Errorf(vm.CodeHost, "%s cannot be called at the top level; call it from main", name)
		case active && c.ending != nil:
			return vm.None, vm.Errorf(vm.CodeHost, "%s cannot be called by an at_exit function, which may only emit", name)
		}
		c.env.args = arguments{call: call, function: name}
		return fn(c, &c.env.args)
	}}
}

// block ends the step. A deadline of 0 means none.
func (c *Cell) block(wait waitKind, awaited uint64, deadline model.Time) (vm.Value, error) {
	p := c.step.process
	p.wait, p.awaited, p.at = wait, awaited, deadline
	return vm.None, vm.ErrBlock
}

// deadline returns the end of an optional timeout, or 0.
func (c *Cell) deadline(a *arguments, i int) model.Time {
	if a.at(i).IsNone() {
		return 0
	}
	return c.now + a.duration("timeout", a.at(i))
}

func hostPID(c *Cell, a *arguments) (vm.Value, error) {
	part := a.between("part", a.at(0), 0, int64(c.parts-1))
	n := a.between("n", a.at(1), 0, 1<<pidNumberBits-1)
	return vm.Int(int64(pidOf(int(part), uint64(n)))), a.err
}

func hostSpawn(c *Cell, a *arguments) (vm.Value, error) {
	number := c.spawned + c.step.spawns
	p := &process{pid: pidOf(c.id.Part(), number), parent: c.step.process.pid, name: a.at(0).FunctionName()}
	names, values := a.call.Keywords()
	for i, v := range values {
		switch names[i] {
		case "domain":
			p.domain = reprisev1.Domain(a.choice("domain", v, domainNames))
		case "supervisor":
			p.supervisor = c.supervisorArg(a, "supervisor", v)
		case "name":
			p.name = cmp.Or(a.name("name", v), p.name)
		// Tells the parent of the child's end. Off, so that no mailbox fills with unread exits: a program sets it to join a child. Gain not
		// measured, and no journal entry covers it.
		case "watch":
			p.watched = v.Truth()
		default:
			a.fail(vm.CodeArgument, "there is no parameter %s; pass the function's own arguments by position", names[i])
		}
	}
	if number>>pidNumberBits != 0 {
		a.fail(codeLimit, "this part has used all its process numbers")
	}
	if a.err != nil {
		return vm.None, a.err
	}
	if err := c.prepare(p, append([]vm.Value{a.at(0)}, a.call.Rest()...)); err != nil {
		return vm.None, err
	}
	c.step.spawns++
	return vm.Int(int64(p.pid)), c.intend(effect{kind: effectSpawn, rareEffect: &rareEffect{process: p}})
}

// prepare gives a new process its own copy of a function and its arguments.
func (c *Cell) prepare(p *process, call []vm.Value) error {
	if err := c.m.Alloc(processBytes + int64(len(p.name))); err != nil {
		return err
	}
	own, err := c.m.Copy(c.m.Tuple(call...))
	if err == nil && p.supervisor != 0 {
		p.recipe, err = c.m.Copy(own)
	}
	if err != nil {
		return err
	}
	call, _ = own.AsSlice()
	thread, err := c.m.Start(c.seedOf(p.pid), call[0], call[1:]...)
	if err == nil {
		thread.MoveTo(&p.thread)
	}
	return err
}

func (c *Cell) supervisorArg(a *arguments, param string, v vm.Value) int {
	if v.IsNone() {
		return 0
	}
	handle, _ := v.AsInt()
	if handle < 1 || handle > int64(c.supervisors.count) {
		a.fail(vm.CodeValue, "%s must come from supervisor() in this part, not be %s", param, v.String())
		return 0
	}
	return int(handle)
}

func hostSupervisor(c *Cell, a *arguments) (vm.Value, error) {
	s := policy{
		limit:  int(a.between("restarts", cmp.Or(a.at(0), vm.Int(3)), 0, maxRestarts)),
		within: a.duration("within", cmp.Or(a.at(1), vm.Int(60))),
		all:    a.choice("strategy", cmp.Or(a.at(2), vm.String("one")), []string{"one", "all"}) == 1,
		parent: c.supervisorArg(a, "parent", a.at(3)),
	}
	if s.parent != 0 {
		if s.depth = c.supervisors.of(s.parent).depth + 1; s.depth >= maxSupervisorDepth {
			a.fail(codeLimit, "supervisors nest at most %d deep", maxSupervisorDepth)
		}
	}
	if a.err != nil {
		return vm.None, a.err
	}
	handle, err := c.addSupervisor(s)
	if err != nil {
		return vm.None, err
	}
	return vm.Int(int64(handle)), c.m.Charge(fuelMessage)
}

func hostAtExit(c *Cell, a *arguments) (vm.Value, error) {
	fn := a.at(0)
	if !fn.IsNone() && fn.Kind() != vm.KindFunction {
		return vm.None, a.call.BadArg(0, "a function or None")
	}
	c.step.process.atExit = fn
	return vm.None, nil
}

func hostSleep(c *Cell, a *arguments) (vm.Value, error) {
	deadline := c.now + a.duration("seconds", a.at(0))
	if a.err != nil {
		return vm.None, a.err
	}
	return c.block(waitSleep, 0, deadline)
}

func hostSend(c *Cell, a *arguments) (vm.Value, error) {
	pid := uint64(a.int("pid", a.at(0)))
	c.warmProcess(pid)
	tag, key, origin := a.label("tag", 2), a.label("key", 3), a.label("origin", 4)
	if a.err != nil {
		return vm.None, a.err
	}
	e := effect{kind: effectSend, target: pid}
	var packed vm.Message
	var err error
	if part := partOf(pid); part != uint64(c.id.Part()) && part < uint64(c.parts) {
		e.kind, e.rareEffect = effectSendFar, c.newRare()
		err = c.encode(e.rareEffect, a.at(1))
	} else {
		packed, err = a.call.Pack(1)
	}
	if err != nil {
		return vm.None, err
	}
	e.message = c.newMessage(message{
		kind: kindMessage, value: packed.Value, fingerprint: packed.Fingerprint,
		sender: c.step.process.pid, tag: tag, key: key, origin: origin,
	})
	return vm.None, c.intend(e)
}

func hostRecv(c *Cell, a *arguments) (vm.Value, error) {
	deadline, filter := c.deadline(a, 0), anyKind
	if !a.at(1).IsNone() {
		filter = reprisev1.MessageKind(a.choice("kind", a.at(1), kindNames))
	}
	if a.err != nil {
		return vm.None, a.err
	}
	c.step.process.filter = filter
	return c.block(waitMessage, 0, deadline)
}

func hostListen(c *Cell, a *arguments) (vm.Value, error) {
	pids := c.localPIDs(a, "pids", a.at(0))
	if a.err != nil {
		return vm.None, a.err
	}
	return vm.None, c.intend(effect{kind: effectListen, rareEffect: &rareEffect{pids: pids}})
}

// localPIDs reads a list of processes of this part, or a single one.
func (c *Cell) localPIDs(a *arguments, param string, v vm.Value) []uint64 {
	list := []vm.Value{v}
	if v.Kind() != vm.KindInt {
		list = a.list(param, v)
	}
	if a.err == nil {
		a.err = c.m.Charge(int64(len(list)) * fuelVisit)
	}
	var pids []uint64
	if a.err == nil && len(list) > 0 {
		pids = make([]uint64, 0, len(list))
	}
	each := "each of " + param
	for i := 0; i < len(list) && a.err == nil; i++ {
		pid := uint64(a.int(each, list[i]))
		if partOf(pid) != uint64(c.id.Part()) {
			a.fail(vm.CodeValue, "%s must name processes of this part, and %d is not one", param, int64(pid))
		}
		pids = append(pids, pid)
	}
	if slices.Equal(pids, c.listeners) {
		return c.listeners // which nothing changes in place; many reservations may name the same long list
	}
	return pids
}

func hostReply(c *Cell, a *arguments) (vm.Value, error) {
	origin, value, tag := a.int("origin", a.at(0)), a.at(1), a.label("tag", 2)
	if origin == 0 || a.err != nil {
		return vm.None, a.err
	}
	e := effect{kind: effectReply, target: uint64(origin), rareEffect: c.newRare()}
	var err error
	switch {
	case origin < 0 && int(-origin%model.MaxParts) != c.id.Part():
		a.fail(vm.CodeValue, "a call must be answered in the part that received it")
		err = a.err
	case origin < 0:
		e.kind = effectAnswer
		err = c.encode(e.rareEffect, value)
	case !value.IsNone():
		e.payload, err = c.payloadOf(value)
	}
	if err != nil {
		return vm.None, err
	}
	e.tag = tag
	return vm.None, c.intend(e)
}

func hostCall(c *Cell, a *arguments) (vm.Value, error) {
	deadline := c.deadline(a, 4)
	if err := c.intendCall(a, effectCall, 0); err != nil {
		return vm.None, err
	}
	return c.block(waitAnswer, 0, deadline)
}

func hostRequest(c *Cell, a *arguments) (vm.Value, error) {
	return vm.None, c.intendCall(a, effectRequest, a.label("origin", 4))
}

func (c *Cell) intendCall(a *arguments, kind effectKind, origin int64) error {
	name, key, tag := a.name("link", a.at(0)), a.label("key", 2), a.label("tag", 3)
	if a.err != nil {
		return a.err
	}
	rare := c.newRare()
	err := c.encode(rare, a.at(1))
	if err == nil {
		err = c.m.Charge(int64(len(c.links)) * fuelVisit)
	}
	if err != nil {
		return err
	}
	return c.intend(effect{
		kind: kind, target: c.linkNamed(name), message: c.newMessage(message{tag: tag, key: key, origin: origin}),
		rareEffect: rare,
	})
}
