package load

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/lab/bench/traffic"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// Site runs some of a workload's providers for a generator on another machine, since one
// machine's network carries only so many results. It times their replies on its own clock.
// Its methods are called through net/rpc.
type Site struct {
	shared
	addAgent  func(provider string, driver agent.Driver) error
	providers []*provider
}

// Share is a site's part of a run: every provider whose number is Site modulo Sites.
type Share struct {
	Workload    *workload.Workload
	Run         string
	Site, Sites int
}

// Progress is how many inputs are saved, and whether that is all there will be.
type Progress struct {
	Saved uint64
	Done  bool
	// Answered counts the inputs whose replies have all come, and Owed the others, of jobs that no outage has reached.
	Answered, Owed uint64
}

func (p *Progress) add(other Progress) {
	*p = Progress{p.Saved + other.Saved, p.Done && other.Done, p.Answered + other.Answered, p.Owed + other.Owed}
}

// Serve runs a site until the generator hangs up. addAgent must start an agent for a provider.
func Serve(conn io.ReadWriteCloser, addAgent func(provider string, driver agent.Driver) error) error {
	server := rpc.NewServer()
	if err := server.Register(&Site{addAgent: addAgent}); err != nil {
		return err
	}
	server.ServeConn(conn)
	return nil
}

// Open starts the agents.
func (s *Site) Open(share Share, _ *bool) error {
	s.plan = traffic.NewPlan(share.Workload, share.Run)
	for number := share.Site; number < s.plan.Providers; number += share.Sites {
		p := newProvider(&s.shared, number)
		s.providers = append(s.providers, p)
		if err := s.addAgent(s.plan.ProviderName(number), p); err != nil {
			return err
		}
	}
	return nil
}

// Start starts the clock.
func (s *Site) Start(zero time.Time, _ *bool) error {
	s.clock.start(zero)
	return nil
}

// Reach notes jobs that an outage has reached.
func (s *Site) Reach(jobs []uint64, _ *bool) error {
	for _, job := range jobs {
		s.reach(job)
	}
	return nil
}

// Progress sums that of the providers.
func (s *Site) Progress(_ bool, total *Progress) error {
	total.Done = true
	for _, p := range s.providers {
		total.add(p.progress())
	}
	return nil
}

// Close returns the providers' accounts.
func (s *Site) Close(_ bool, accounts *[]Account) error {
	for _, p := range s.providers {
		*accounts = append(*accounts, p.account())
	}
	return nil
}

// remoteSite is the generator's end of a Site.
type remoteSite struct {
	client *rpc.Client
	news   chan struct{}

	mu sync.Mutex
	// reached holds the jobs that the site has yet to be told of.
	reached []uint64
}

func newRemoteSite(conn io.ReadWriteCloser) *remoteSite {
	return &remoteSite{client: rpc.NewClient(conn), news: make(chan struct{}, 1)}
}

func (g *Generator) openSites(ctx context.Context) error {
	for i, site := range g.sites {
		if err := site.call(ctx, "Open", Share{g.plan.Workload, g.plan.Run, i, len(g.sites)}, nil); err != nil {
			return err
		}
		go func() { g.fail(site.tellReached(ctx)) }()
	}
	return nil
}

func (s *remoteSite) call(ctx context.Context, method string, request, reply any) error {
	select {
	case call := <-s.client.Go("Site."+method, request, reply, nil).Done:
		if call.Error != nil {
			return fmt.Errorf("a machine that runs providers failed: %w", call.Error)
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *remoteSite) reach(job uint64) {
	s.mu.Lock()
	s.reached = append(s.reached, job)
	s.mu.Unlock()
	select {
	case s.news <- struct{}{}:
	default:
	}
}

// tellReached passes on the reached jobs in batches, until that fails or the context ends.
func (s *remoteSite) tellReached(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.news:
		}
		s.mu.Lock()
		jobs := s.reached
		s.reached = nil
		s.mu.Unlock()
		err = s.call(ctx, "Reach", jobs, nil)
	}
	return err
}
