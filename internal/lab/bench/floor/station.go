package floor

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// vouches is how many copies must have run an entry.
const vouches = 2

// station plays every part that a layout gives its machine.
type station struct {
	dial Dial
	log  *log

	mu sync.Mutex
	// These are of the latest driver.
	*session
	driver *link
	peers  map[string]*link
	// entries are those of the lanes that it leads, until all their outputs have left.
	entries map[uint64]*entry
	lastID  uint64
}

type entry struct {
	lane int
	// unsaved and unvouched count down the answers that it still needs.
	unsaved, unvouched int
	// inward go on in the same lane, and outward leave it or end.
	inward, outward []frame
}

// Serve runs a station until the context ends. It trusts whoever the listener lets in, and syncs a file in fs.
func Serve(ctx context.Context, listener net.Listener, dial Dial, fs disk.FS) error {
	defer listener.Close()
	log, err := newLog(fs)
	if err != nil {
		return fmt.Errorf("making the floor's log: %w", err)
	}
	s := &station{dial: dial, log: log}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { listener.Close() })
	group.Go(func() error { return log.run(ctx) })
	group.Go(func() error {
		conn, err := listener.Accept()
		for ; err == nil; conn, err = listener.Accept() {
			go newLink(conn).serve(ctx, func(from *link, f frame) {
				if f.Kind == hello {
					s.begin(ctx, from, f.Session)
				} else {
					s.take(from, f)
				}
			})
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // That is what closed the listener.
		}
		return err
	})
	return group.Wait()
}

// begin connects to all peers beforehand, as nodes do, until the driver hangs up.
func (s *station) begin(ctx context.Context, driver *link, of *session) {
	ctx, end := context.WithCancel(ctx)
	go func() { <-driver.ended; end() }()
	peers, err := connect(ctx, s.dial, of.Routes, s.take)
	if err != nil {
		driver.send(frame{Kind: ready, Failure: fmt.Sprintf("the station at %s: %v", of.Self, err)})
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.session, s.driver, s.peers, s.entries = of, driver, peers, map[uint64]*entry{}
	driver.send(frame{Kind: ready})
}

// connect opens links that last as long as the context.
func connect(ctx context.Context, dial Dial, routes map[string]string, take func(*link, frame)) (map[string]*link, error) {
	var mu sync.Mutex
	var dialing errgroup.Group
	links := map[string]*link{}
	for station, route := range routes {
		dialing.Go(func() error {
			conn, err := dial(ctx, route)
			if err != nil {
				return fmt.Errorf("cannot reach the floor's station at %s: %w", station, err)
			}
			mu.Lock()
			defer mu.Unlock()
			links[station] = newLink(conn)
			go links[station].serve(ctx, take)
			return nil
		})
	}
	return links, dialing.Wait()
}

func (s *station) take(from *link, f frame) {
	switch f.Kind {
	case save:
		s.log.save(f.Payload, func() { from.send(frame{Kind: saved, ID: f.ID}) })
	case feed:
		from.send(frame{Kind: vouch, ID: f.ID, Payload: make([]byte, f.SendsBytes)})
	default:
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.session == nil {
			return
		} else if f.Kind == saved || f.Kind == vouch {
			s.count(f)
		} else {
			s.forward(f)
		}
	}
}

// forward takes an input or a reply one hop further.
func (s *station) forward(f frame) {
	switch {
	case f.Kind == reply && (f.Gateway == "" || f.Gateway == s.Self):
		s.driver.send(f)
	case f.Kind == reply:
		s.peers[f.Gateway].send(f)
	case s.Layout.Lanes[f.Paths[0][0]].Leader == s.Self:
		s.propose(f)
	default:
		s.peers[s.Layout.Lanes[f.Paths[0][0]].Leader].send(f)
	}
}

// propose sends an entry to the workers, the followers and its own disk at once.
func (s *station) propose(in frame) {
	e := &entry{lane: in.Paths[0][0], unvouched: vouches}
	lane := s.Layout.Lanes[e.lane]
	e.unsaved = (1+len(lane.Followers))/2 + 1
	sent := e.split(in)
	s.lastID++
	id := s.lastID
	s.entries[id] = e
	copies := lane.Shards[rand.IntN(len(lane.Shards))]
	for i, worker := range copies {
		f := frame{Kind: feed, ID: id, Payload: in.Payload}
		if i > 0 || len(copies) == vouches { // Of more, the first sends no bodies.
			f.SendsBytes = sent
		}
		s.peers[worker].send(f)
	}
	for _, follower := range lane.Followers {
		s.peers[follower].send(frame{Kind: save, ID: id, Payload: in.Payload})
	}
	s.log.save(in.Payload, func() { s.take(nil, frame{Kind: saved, ID: id}) })
}

// split makes one output for each lane that some paths go to next, and one reply for all that end. It returns their bytes.
func (e *entry) split(in frame) (bytes int) {
	const nowhere = -1
	onward := map[int][][]int{}
	for _, path := range in.Paths {
		next := nowhere
		if len(path) > 1 {
			next = path[1]
		}
		onward[next] = append(onward[next], path[1:])
	}
	for _, next := range slices.Sorted(maps.Keys(onward)) {
		out := in
		if out.Paths = onward[next]; next == nowhere {
			out.Kind, out.Payload = reply, nil
		} else {
			out.Payload = make([]byte, in.SendsBytes*len(out.Paths))
		}
		bytes += len(out.Payload)
		if next == e.lane {
			e.inward = append(e.inward, out)
		} else {
			e.outward = append(e.outward, out)
		}
	}
	return bytes
}

// count lets outputs go on in their own lane once two copies vouch. All others also wait for the commit.
func (s *station) count(answer frame) {
	e := s.entries[answer.ID]
	if e == nil {
		return
	}
	if answer.Kind == saved {
		e.unsaved--
	} else {
		e.unvouched--
	}
	if e.unvouched > 0 {
		return
	}
	free := e.inward
	if e.inward = nil; e.unsaved <= 0 {
		free = append(free, e.outward...)
		delete(s.entries, answer.ID)
	}
	for _, out := range free {
		s.forward(out)
	}
}
