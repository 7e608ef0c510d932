package load

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
)

const (
	// parallelCalls is how many first submissions, or last finishes, are open at once.
	parallelCalls = 1024
	// parallelReplacements is how many jobs are being submitted at once, and how many finished. The wait for a turn counts as submit wait.
	parallelReplacements = 32_768
	// patience is how long the generator waits for a cluster that makes no progress.
	patience     = 30 * time.Second
	progressPoll = 10 * time.Millisecond
	// retryFor is how long a request is offered again before the run is given up.
	retryFor = 2 * time.Minute
	// replyPatience is how long it waits in vain, once the jobs have ended, for a reply that is owed.
	replyPatience = 10 * time.Second
	// replaysAtEnd is how many jobs are replayed after a run that replayed none.
	replaysAtEnd = 5
)

// shared is what every part of the generator uses.
type shared struct {
	plan     *traffic.Plan
	clock    clock
	operator *client.Client
	// researchers each have a token of their own, and share the operator's connections.
	researchers []*client.Client
	// reached holds the ids of the jobs that an outage has reached.
	reached sync.Map
	// sites are the other machines that run the providers, if any do.
	sites []*remoteSite
	// fail aborts the run.
	fail context.CancelCauseFunc
}

func (s *shared) reach(job uint64) {
	if _, known := s.reached.LoadOrStore(job, true); !known {
		for _, site := range s.sites {
			site.reach(job)
		}
	}
}

func (s *shared) outside(job uint64) bool {
	_, reached := s.reached.Load(job)
	return !reached
}

// Generator offers one workload, once.
type Generator struct {
	*shared
	// Binary is the reprise executable, which runs the hog.
	Binary string

	roster      *roster
	providers   []*provider
	clients     *clients
	readRecords atomic.Uint64

	mu      sync.Mutex
	outcome Outcome
}

// New returns a generator that uses an operator's client. If there are any sites, each of
// them a connection to a Serve, they run the providers and Driver must not be called.
func New(plan *traffic.Plan, operator *client.Client, sites ...io.ReadWriteCloser) *Generator {
	g := &Generator{shared: &shared{plan: plan, operator: operator.RetryingFor(retryFor)}}
	g.roster = newRoster(g.shared)
	g.clients = newClients(g.shared, g.roster.slots)
	for _, conn := range sites {
		g.sites = append(g.sites, newRemoteSite(conn))
	}
	for number := range plan.Providers {
		if len(sites) == 0 {
			g.providers = append(g.providers, newProvider(g.shared, number))
		}
	}
	return g
}

// Driver returns a provider's devices. The caller must run an agent for each during Run.
func (g *Generator) Driver(provider int) agent.Driver { return g.providers[provider] }

// Hooks let the caller act at the turning points of a run.
type Hooks struct {
	// Ready is called once the first jobs are accepted. The clock starts when it returns.
	Ready func(context.Context) error
	// Running is called with the clock's zero, on its own goroutine. The last jobs are finished after it returns.
	Running func(ctx context.Context, zero time.Time) error
}

// Run submits the first jobs, offers the load, finishes every job and waits for them to end.
func (g *Generator) Run(ctx context.Context, hooks Hooks) (*Outcome, error) {
	ctx, g.fail = context.WithCancelCause(ctx)
	defer g.fail(nil)
	for _, step := range []func(context.Context, Hooks) error{g.prepare, g.offer, g.conclude} {
		if err := step(ctx, hooks); err != nil {
			g.fail(err)
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	return g.collect(ctx)
}

func (g *Generator) prepare(ctx context.Context, hooks Hooks) error {
	if err := g.openSites(ctx); err != nil {
		return err
	}
	if err := g.awaitDevices(ctx); err != nil {
		return err
	}
	var err error
	if g.researchers, err = Enrol(ctx, g.operator, g.plan.Researchers); err != nil {
		return err
	}
	status, err := client.Call(ctx, g.operator, client.API.GetCluster, &reprisev1.GetClusterRequest{})
	if err != nil {
		return err
	}
	g.roster.largestPartMiB = status.LargestPartMib
	go func() { g.fail(fmt.Errorf("watching jobs: %w", g.roster.watch(ctx, status.Epoch))) }()
	for _, slots := range [][]*slot{g.roster.where(isService), g.roster.where(isOrdinary)} {
		if err := inParallel(ctx, slots, func(s *slot) error { return g.roster.fill(ctx, s) }); err != nil {
			return err
		}
	}
	if err := g.clients.open(ctx); err != nil {
		return err
	}
	return hooks.Ready(ctx)
}

func (g *Generator) awaitDevices(ctx context.Context) (err error) {
	registered := await(ctx, func() (uint64, bool) {
		var list *reprisev1.ListDevicesResponse
		list, err = client.Call(ctx, g.operator, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		up := map[string]bool{}
		for _, d := range list.GetDevices() {
			up[d.Name] = !d.Down
		}
		ready := 0
		for ready < len(g.plan.Devices) && up[g.plan.DeviceName(ready)] {
			ready++
		}
		return uint64(ready), ready == len(g.plan.Devices) || err != nil
	})
	if !registered {
		return fmt.Errorf("the cluster did not list the workload's devices within %v; check that the agents can reach its mesh ports", patience)
	}
	return err
}

// offer runs the clock, and returns once nothing more will be offered and the cluster has saved it all.
func (g *Generator) offer(ctx context.Context, hooks Hooks) error {
	var tasks sync.WaitGroup
	background := func(task func() error) {
		tasks.Go(func() {
			if err := task(); err != nil {
				g.fail(err)
			}
		})
	}
	g.clock.start(time.Now())
	for _, site := range g.sites {
		background(func() error { return site.call(ctx, "Start", *g.clock.zero.Load(), nil) })
	}
	background(func() error { return hooks.Running(ctx, *g.clock.zero.Load()) })
	background(func() error { return g.clients.run(ctx) })
	for _, s := range g.roster.where(isOrdinary) {
		background(func() error { return g.roster.occupy(ctx, s) })
	}
	tasks.Go(func() { g.sampleClients(ctx) })
	for index := range g.plan.Events {
		tasks.Go(func() { g.play(ctx, index) })
	}
	if g.clock.until(ctx, g.plan.Duration()) {
		background(func() error { return g.measureLag(ctx) })
	}
	tasks.Wait()
	// What is still unsaved after this fails the first check.
	await(ctx, func() (uint64, bool) {
		total := g.progress(ctx)
		return total.Saved, total.Done
	})
	return nil
}

// conclude finishes the jobs, services last. One that does not end fails the second check.
func (g *Generator) conclude(ctx context.Context, _ Hooks) error {
	services := g.roster.where(isService)
	for i, slots := range [][]*slot{g.roster.where(isOrdinary), services} {
		if err := inParallel(ctx, slots, func(s *slot) error { return g.roster.finish(ctx, s.current.Load()) }); err != nil {
			return err
		}
		await(ctx, func() (uint64, bool) { return g.roster.endedAllBut((1 - i) * len(services)) })
	}
	if len(g.outcome.Replays) == 0 {
		random := draws(g.plan.Workload, drawEvents, len(g.plan.Events)<<24)
		for range replaysAtEnd {
			g.replayOne(ctx, random)
		}
	}
	// Replies can trail the end of their job. Those to a job that an outage reached may not be owed, and get less time.
	awaitFor(ctx, replyPatience, func() (uint64, bool) {
		total := g.progress(ctx)
		return total.Answered, total.Owed == 0
	})
	awaitFor(ctx, replyPatience/20, func() (uint64, bool) { return g.progress(ctx).Answered, false })
	return nil
}

// progress sums that of all senders.
func (g *Generator) progress(ctx context.Context) Progress {
	total := g.clients.progress()
	for _, p := range g.providers {
		total.add(p.progress())
	}
	for _, site := range g.sites {
		var theirs Progress
		if err := site.call(ctx, "Progress", true, &theirs); err != nil {
			g.fail(err)
		}
		total.add(theirs)
	}
	return total
}

func (g *Generator) collect(ctx context.Context) (*Outcome, error) {
	o := &g.outcome
	o.Scored, o.ReadRecords = g.plan.Duration()-g.plan.WarmUp(), g.readRecords.Load()
	byID := map[uint64]*Job{}
	g.roster.mu.Lock()
	o.Rates = g.roster.rates
	o.Waits = g.roster.countStarts(&o.Rates)
	o.Rates.Ends = slices.Clone(o.Rates.Ends) // The roster still follows the jobs.
	g.roster.mu.Unlock()
	for n := range int(g.roster.submitted.Load()) {
		job := g.roster.numbered(n)
		job.mu.Lock()
		byID[job.ID] = new(job.Job)
		job.mu.Unlock()
		o.Jobs = append(o.Jobs, byID[job.ID])
	}

	accounts, err := g.accounts(ctx)
	for i := range accounts {
		accounts[i].addTo(o, byID, g.plan.WarmUp())
	}
	return o, err
}

// accounts closes the books of all senders.
func (g *Generator) accounts(ctx context.Context) ([]Account, error) {
	accounts := []Account{g.clients.close()}
	for _, p := range g.providers {
		accounts = append(accounts, p.account())
	}
	for _, site := range g.sites {
		var theirs []Account
		if err := site.call(ctx, "Close", true, &theirs); err != nil {
			return nil, err
		}
		accounts = append(accounts, theirs...)
	}
	return accounts, nil
}

// Close ends the clients' sessions, which listen on after Run.
func (g *Generator) Close() { g.clients.hangUp() }

func (g *Generator) note(change func(*Outcome)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change(&g.outcome)
}

// await polls until it is told that all is done, or progress has stood still for too long.
func await(ctx context.Context, poll func() (progress uint64, done bool)) bool {
	return awaitFor(ctx, patience, poll)
}

func awaitFor(ctx context.Context, patience time.Duration, poll func() (progress uint64, done bool)) bool {
	last, moved := uint64(0), time.Now()
	for ctx.Err() == nil && time.Since(moved) < patience {
		progress, done := poll()
		if done {
			return true
		}
		if progress != last {
			last, moved = progress, time.Now()
		}
		time.Sleep(progressPoll)
	}
	return false
}

func inParallel[T any](ctx context.Context, items []T, do func(T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for _, item := range items {
		if ctx.Err() == nil {
			group.Go(func() error { return do(item) })
		}
	}
	return group.Wait()
}

// Abandon cancels the jobs that a failed Run has left, as far as the cluster lets it in a short time.
func (g *Generator) Abandon(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = inParallel(ctx, slices.Concat(g.roster.slots...), func(s *slot) (err error) {
		if job := s.current.Load(); job != nil {
			_, err = g.operator.Cancel(ctx, job.ID)
		}
		return err
	})
}
