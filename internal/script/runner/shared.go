package runner

import (
	"slices"
	"sync"

	"github.com/reprise-grid/reprise/client"
)

// sharedClient lets all turns use the same connections. With their own, the handshakes of 200 scripts starved their runner.
type sharedClient struct {
	mu   sync.Mutex
	last *client.Client
}

// like returns a client that does what a new one would. That takes the shared one's place if the cluster's nodes or authority have changed.
func (s *sharedClient) like(fresh *client.Client) *client.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	wanted := fresh.Config()
	if s.last == nil || s.last.Config().CA != wanted.CA || !slices.Equal(s.last.Config().Endpoints, wanted.Endpoints) {
		s.close()
		s.last = fresh
	}
	return s.last.WithToken(wanted.Token)
}

// close drops the connections that no turn is using.
func (s *sharedClient) close() {
	if s.last != nil {
		s.last.Close()
	}
}
