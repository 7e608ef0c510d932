package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/live"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

const (
	// patience bounds the setting up of a run and the gathering of its results.
	patience = 90 * time.Second
	// drain is how long replies may take once the load has ended, besides delays that were asked for.
	drain = 2 * time.Second
	// The questions that members ask each other. Each is repeated until the answer is not empty.
	hello, ready, result = "hello", "ready", "result"
	// What process 0 tells them.
	begin, end = "begin", "end"
)

// member is one process's part in setting up a run, and in measuring it.
type member struct {
	*plan
	self      int
	addresses []string
	listener  net.Listener
	authority *pki.Authority
	dir       string

	node    *live.Node
	syncs   atomic.Int64
	answers [2]atomic.Value // to ready and result
}

// play takes part in one run. Process 0 conducts it, and returns the results of all.
func (m *member) play(ctx context.Context) ([]outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience+m.warmUp+m.duration)
	defer cancel()
	credentials, err := m.authority.Credentials(pki.Identity{Node: nodeOf(m.self)})
	if err != nil {
		return nil, err
	}
	// Only the later of two processes dials, since a link that is replaced may lose frames, and nothing here is sent again.
	peers := map[model.NodeID]string{}
	for _, peer := range m.dials(m.self) {
		peers[nodeOf(peer)] = m.addresses[peer]
	}
	if m.node, err = live.Start(live.Config{TLS: credentials, Listener: m.listener, Peers: peers, Log: slog.New(slog.DiscardHandler)}); err != nil {
		return nil, err
	}
	defer m.node.Close()
	ended := make(chan struct{})
	m.spawn(ctx, ended)
	if m.self >= m.agents && m.self < m.worker(0) {
		remove, err := m.openLog()
		if err != nil {
			return nil, err
		}
		defer remove()
	}
	if _, err := m.ask(ctx, m.dials(m.self), hello); err != nil {
		return nil, err
	}
	if m.answers[0].Store(ready); m.self == 0 {
		return m.conduct(ctx)
	}
	select {
	case <-ended:
		return nil, nil
	case <-m.node.Done():
		return nil, m.node.Err()
	case <-ctx.Done():
		return nil, fmt.Errorf("waiting for process 0 to end the run: %w", ctx.Err())
	}
}

func (m *member) spawn(ctx context.Context, ended chan struct{}) {
	m.node.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
		p := &process{plan: m.plan, env: env, self: m.self, alarm: never, logs: make([]logState, m.logs())}
		p.out = outbox{env: env, self: m.self, peers: make([]batch, m.processes())}
		delay := m.roundTrip / 2
		if m.self == m.slow {
			delay += m.slowBy
		}
		if delay > 0 {
			p.out.late = delayLine(ctx, m.node, delay)
		}
		return p
	})
	m.node.Spawn(actor.PortMonitor, func(env actor.Env) actor.Actor {
		return simnet.Func(func(from actor.Addr, msg any) {
			var answer string
			switch msg.(*wrapperspb.StringValue).Value {
			case hello:
				answer = hello
			case ready:
				answer, _ = m.answers[0].Load().(string)
			case result:
				answer, _ = m.answers[1].Load().(string)
			case begin:
				go m.measure()
			case end:
				close(ended)
			}
			env.Send(from, wrapperspb.String(answer))
		})
	})
}

func (m *member) openLog() (remove func(), err error) {
	path, err := os.MkdirTemp(m.dir, "leaderless")
	if err != nil {
		return nil, err
	}
	dir, err := disk.OpenDir(path)
	if err != nil {
		return nil, err
	}
	file, err := dir.Create("log")
	if err != nil {
		return nil, err
	}
	m.node.Spawn(actor.PortLog, func(env actor.Env) actor.Actor {
		return &writer{env: env, file: file, size: m.ringBytes, syncs: &m.syncs}
	})
	// Small writes keep the kernel from caching the file in large pieces, each of which a sync would write whole.
	zeros := make([]byte, 16<<10)
	for where := 0; where < m.ringBytes && err == nil; where += len(zeros) {
		_, err = file.WriteAt(zeros, int64(where))
	}
	if err == nil {
		err = writeSynced(file, zeros, m.ringBytes)
	}
	return func() { file.Close(); dir.Close(); os.RemoveAll(path) }, err
}

func (m *member) measure() {
	main := actor.Addr{Node: m.node.ID(), Port: actor.PortMain}
	if m.self < m.agents {
		m.node.Post(main, &load{})
	}
	time.Sleep(m.warmUp)
	before := m.usage()
	time.Sleep(m.duration)
	got := outcome{Usage: m.usage()}
	for i := range before {
		got.Usage[i] = (got.Usage[i] - before[i]) / m.duration.Seconds()
	}
	if time.Sleep(drain + 6*m.roundTrip + 8*m.slowBy); m.self < m.agents {
		total := make(chan tally)
		m.node.Post(main, total)
		got.Tally = <-total
	}
	text, _ := json.Marshal(got) // numbers alone, and all finite
	m.answers[1].Store(string(text))
}

// ask returns the answer of each of some processes.
func (m *member) ask(ctx context.Context, processes []int, question string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make([]string, len(processes))
	var asking errgroup.Group
	for i, process := range processes {
		asking.Go(func() error {
			for ctx.Err() == nil {
				try, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
				reply, _ := m.node.Call(try, actor.Addr{Node: nodeOf(process), Port: actor.PortMonitor}, wrapperspb.String(question))
				if text, _ := reply.(*wrapperspb.StringValue); text.GetValue() != "" {
					answers[i] = text.Value
					cancel()
					return nil
				}
				<-try.Done()
				cancel()
			}
			return fmt.Errorf("process %d at %s did not answer %q", process, m.addresses[process], question)
		})
	}
	return answers, asking.Wait()
}

func (m *member) conduct(ctx context.Context) ([]outcome, error) {
	all := make([]int, m.processes())
	for i := range all {
		all[i] = i
	}
	tell := func(word string) {
		for _, process := range all {
			m.node.Post(actor.Addr{Node: nodeOf(process), Port: actor.PortMonitor}, wrapperspb.String(word))
		}
	}
	defer time.Sleep(300 * time.Millisecond) // for the last word to leave
	defer tell(end)
	if _, err := m.ask(ctx, all, ready); err != nil {
		return nil, err
	}
	tell(begin)
	time.Sleep(m.warmUp + m.duration + drain)
	answers, err := m.ask(ctx, all, result)
	outcomes := make([]outcome, len(all))
	for i := 0; i < len(all) && err == nil; i++ {
		err = json.Unmarshal([]byte(answers[i]), &outcomes[i])
	}
	return outcomes, err
}
