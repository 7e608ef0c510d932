package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	idsAtOnce = 4096
	// adoptPatience bounds one attempt. The pieces that it has fetched stay for the next.
	adoptPatience = time.Minute
	// A new claim came with a majority, so it is not owed until there has been time to ask.
	askedWithin = 3 * tendEvery
)

// spreader sees to it that every holder of this node's claims has them.
type spreader struct {
	store *Store

	mu    sync.Mutex
	peers map[model.NodeID]*peerState
}

type peerState struct {
	// stock is its last answer, or nil if it has not answered since.
	stock *historypb.ClaimStock
	// askedAt is when the last comparison that it answered began.
	askedAt time.Time
	busy    bool
	// refusal says why it does not take what it lacks.
	refusal error
}

// has needs the lock.
func (s *spreader) has(node model.NodeID, c *claim) bool {
	peer := s.peers[node]
	run, seen := c.seenAt[node]
	return seen && peer.stock != nil && peer.stock.Run == run
}

// step starts an offer to each holder that is not busy with one, and drops the claims that have been handed over.
func (s *spreader) step(ctx context.Context, tasks *sync.WaitGroup) (err error) {
	topology, self := s.store.config.Topology(), s.store.config.Self
	unseen, foreign := map[model.NodeID][]*claim{}, []*claim(nil)
	s.mu.Lock()
	for _, c := range s.store.shelf.all() {
		holders := holdersIn(topology, c.Lane)
		if !slices.Contains(holders, uint32(self)) {
			foreign = append(foreign, c)
		}
		for _, id := range holders {
			// One that has everything is asked too, since it may have lost its disk.
			if node, claims := model.NodeID(id), unseen[model.NodeID(id)]; s.has(node, c) {
				unseen[node] = claims
			} else if node != self {
				unseen[node] = append(claims, c)
			}
		}
	}
	for node, peer := range s.peers {
		if _, holds := unseen[node]; !holds {
			peer.stock, peer.refusal = nil, nil
		}
	}
	for node, claims := range unseen {
		if s.peers[node] = cmp.Or(s.peers[node], new(peerState)); !s.peers[node].busy {
			s.peers[node].busy = true
			tasks.Go(func() { s.offer(ctx, node, claims) })
		}
	}
	s.mu.Unlock()
	for _, c := range foreign {
		err = cmp.Or(err, s.dropIfHandedOver(c))
	}
	return err
}

func (s *spreader) offer(ctx context.Context, node model.NodeID, claims []*claim) {
	var refusal error
	for asked := false; !asked || len(claims) > 0; asked = true {
		some := claims[:min(idsAtOnce, len(claims))]
		claims = claims[len(some):]
		lacking, answered := s.compare(ctx, node, some)
		for i := 0; answered && i < len(lacking); i++ {
			stock, err := ask(ctx, s.store, node, adoptPatience, "Adopt", s.store.adopt, lacking[i].FileClaim)
			if answered = err == nil || connect.IsWireError(err); err == nil {
				s.take(node, stock, lacking[i:i+1])
			} else if connect.CodeOf(err) == connect.CodeResourceExhausted {
				refusal = errors.Unwrap(err)
			}
		}
		if !answered {
			break
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.peers[node].busy, s.peers[node].refusal = false, refusal
}

func (s *spreader) compare(ctx context.Context, node model.NodeID, claims []*claim) (lacking []*claim, answered bool) {
	question := new(historypb.ClaimIDs)
	for _, c := range claims {
		question.Ids = append(question.Ids, c.id[:])
	}
	began := time.Now()
	stock, err := ask(ctx, s.store, node, askedWithin, "Stock", s.store.stock, question)
	if lacking = s.take(node, stock, claims); err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.peers[node].askedAt = began
	}
	return lacking, err == nil
}

// take notes a node's answer about some claims, which is nil if it gave none, and returns those that it lacks.
func (s *spreader) take(node model.NodeID, stock *historypb.ClaimStock, claims []*claim) (lacking []*claim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.peers[node].stock = stock
	for i, c := range claims {
		if i < len(stock.GetWhole()) && stock.Whole[i] {
			c.seenAt[node] = stock.Run
		} else {
			lacking = append(lacking, c)
		}
	}
	return lacking
}

// dropIfHandedOver takes only the word of holders with this node's topology. Otherwise two nodes could each leave a claim to the other.
func (s *spreader) dropIfHandedOver(c *claim) error {
	s.store.shelf.changing.Lock()
	defer s.store.shelf.changing.Unlock()
	topology := s.store.config.Topology()
	holders := holdersIn(topology, c.Lane)
	s.mu.Lock()
	needed := len(holders) == 0 || slices.ContainsFunc(holders, func(id uint32) bool {
		return !s.has(model.NodeID(id), c) || s.peers[model.NodeID(id)].stock.TopologyVersion != topology.Version
	})
	s.mu.Unlock()
	if needed {
		return nil
	}
	return s.store.shelf.drop(c, false)
}

func (s *spreader) owed() (files int) {
	topology := s.store.config.Topology()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.store.shelf.all() {
		if s.owes(topology, c) {
			files += len(c.Files)
		}
	}
	return files
}

func (s *spreader) owes(topology *journalpb.Topology, c *claim) bool {
	holders := holdersIn(topology, c.Lane)
	needed := len(holders)/2 + 1
	if slices.Contains(holders, uint32(s.store.config.Self)) {
		if time.Since(c.since) < askedWithin {
			return false
		}
		needed = min(needed, len(holders)-1)
	}
	for _, id := range holders {
		if s.has(model.NodeID(id), c) {
			needed--
		}
	}
	return needed > 0
}

func (s *spreader) awaitedBy() (names []string) {
	topology, named := s.store.config.Topology(), map[model.NodeID]bool{s.store.config.Self: true}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.store.shelf.all() {
		for _, id := range holdersIn(topology, c.Lane) {
			node := model.NodeID(id)
			if _, had := c.seenAt[node]; !named[node] && !s.has(node, c) && (had || time.Since(c.since) >= askedWithin) {
				named[node], names = true, append(names, node.String())
			}
		}
	}
	slices.Sort(names)
	return names
}

func (s *spreader) assumed() map[string]uint64 {
	topology, longest := s.store.config.Topology(), map[model.NodeID]time.Duration{}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.store.shelf.all() {
		for _, id := range holdersIn(topology, c.Lane) {
			node, since := model.NodeID(id), c.since
			if s.has(node, c) {
				since = s.peers[node].askedAt
			}
			longest[node] = max(longest[node], time.Since(since))
		}
	}
	delete(longest, s.store.config.Self)
	millis := map[string]uint64{}
	for node, age := range longest {
		millis[node.String()] = uint64(age.Milliseconds())
	}
	return millis
}

func (s *spreader) problems() (problems []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for node, peer := range s.peers {
		if peer.refusal != nil {
			problems = append(problems, fmt.Sprintf("%s: it cannot give %s the files that it lacks: %v", s.store.config.Self, node, peer.refusal))
		}
	}
	slices.Sort(problems)
	return problems
}

// stock says which claims the node has. It does so between two drops, so that none falls between its topology and its run.
func (s *Store) stock(_ context.Context, asked *historypb.ClaimIDs) (*historypb.ClaimStock, error) {
	s.shelf.changing.Lock()
	defer s.shelf.changing.Unlock()
	stock := &historypb.ClaimStock{Run: s.shelf.currentRun(), TopologyVersion: s.config.Topology().GetVersion()}
	for _, given := range asked.Ids {
		var id hash
		copy(id[:], given)
		_, whole := s.shelf.lookUp(id)
		stock.Whole = append(stock.Whole, whole)
	}
	return stock, nil
}

// adopt fetches what another node has offered. No quota holds, since the files have been accepted.
func (s *Store) adopt(ctx context.Context, c *historypb.FileClaim) (*historypb.ClaimStock, error) {
	if err := checkLayouts(c.Files); err != nil {
		return nil, err
	}
	select {
	case s.adopting <- struct{}{}:
		defer func() { <-s.adopting }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	released := s.hasExpired(c) || s.isLeftToArchive(ctx, c)
	if !released {
		if err := s.fetch(ctx, c); err != nil {
			return nil, err
		}
	}
	id := idOf(c)
	stock, err := s.stock(ctx, &historypb.ClaimIDs{Ids: [][]byte{id[:]}})
	stock.Whole[0] = stock.Whole[0] || released
	return stock, err
}

func (s *Store) fetch(ctx context.Context, c *historypb.FileClaim) error {
	for _, file := range c.Files {
		for p := range piecesOf(file) {
			o := owned{ownerOf(c.Owner), p}
			if s.shelf.has(o) {
				continue
			}
			err := cmp.Or(s.writes.await(ctx, upkeep, p), s.shelf.checkRoom(cost(p.size)))
			if err == nil {
				err = s.usePiece(ctx, c, file, p, func(data []byte) error { return s.shelf.put(o, data, gentleStep) })
			}
			if err != nil {
				s.shelf.sort(c) // Those that have come are still wanted.
				return err
			}
		}
	}
	_, err := s.shelf.keep(c)
	return err
}
