package faults

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

// endsWithin is how long a key may outlast its end.
const endsWithin = 5 * time.Second

// revoke replaces a node's key, as after a leak.
func (s *Stage) revoke(ctx context.Context, id model.NodeID) error {
	old, err := s.Cluster.NodeCredentials(id)
	if err == nil {
		_, err = s.Cluster.Renew(id)
	}
	if err != nil {
		return err
	}
	renewed, err := s.Cluster.NodeCredentials(id)
	wantEnded := s.FollowJournal(ctx, s.Load.Recorder, old)
	if err == nil {
		err = s.operator().Revoke(ctx, id.String(), renewed.Summary().Ends, true)
	}
	if err != nil {
		return err
	}
	s.TryCredentials(ctx, s.Load.Recorder, old, renewed)
	wantEnded()
	s.hold(ctx)
	return s.goesOn(ctx)
}

// TryCredentials demands that every journal node refuses the revoked credentials, and takes the renewed ones.
func (s *Stage) TryCredentials(ctx context.Context, recorder *trace.Recorder, revoked, renewed *pki.Credentials) {
	for _, direct := range s.Load.Direct {
		url := direct.Endpoints()[0]
		recorder.Must(trace.Access, "showing a renewed certificate to "+url, connectAs(ctx, renewed, url))
		recorder.Try(trace.Access, url+" takes a revoked certificate", false, connectAs(ctx, revoked, url) == nil)
	}
}

// TryRemoved demands that every journal node comes to refuse the journal to a removed one's key.
func (s *Stage) TryRemoved(ctx context.Context, recorder *trace.Recorder, key *pki.Credentials) {
	ctx, cancel := context.WithTimeout(ctx, endsWithin)
	defer cancel()
	transport := key.APITransport()
	defer transport.CloseIdleConnections()
	for _, direct := range s.Load.Direct {
		url, served := direct.Endpoints()[0], false
		for ; ctx.Err() == nil; history.Sleep(ctx, endsWithin/50) {
			stream, err := readJournal(ctx, transport, url)
			taken := err == nil && stream.Receive()
			if ctx.Err() != nil {
				break
			} else if served = taken; !served {
				break
			}
		}
		recorder.Try(trace.Access, url+" lets a removed node read the journal", false, served)
	}
}

func readJournal(ctx context.Context, over http.RoundTripper, url string) (*connect.ServerStreamForClient[historypb.ReadResponse], error) {
	request := &historypb.ReadRequest{Topic: historypb.Topic_TOPIC_LANE, FromEpoch: 1, ThroughEpoch: 1 << 40, Carried: true}
	return historypbconnect.NewHistoryServiceClient(&http.Client{Transport: over}, url).Read(ctx, connect.NewRequest(request))
}

// FollowJournal opens an endless read with a journal node's key. The function that it returns demands that the read ends.
func (s *Stage) FollowJournal(ctx context.Context, recorder *trace.Recorder, key *pki.Credentials) (wantEnded func()) {
	if key.Node.Role() != model.Journal {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	transport := key.APITransport()
	var reads sync.WaitGroup
	for _, direct := range s.Load.Direct {
		stream, err := readJournal(ctx, transport, direct.Endpoints()[0])
		if recorder.Must(trace.Access, "reading the journal with a valid key", err) {
			reads.Go(func() {
				for stream.Receive() {
					continue
				}
			})
		}
	}
	return func() {
		defer transport.CloseIdleConnections()
		defer cancel()
		defer time.AfterFunc(endsWithin, cancel).Stop()
		reads.Wait()
		recorder.Try(trace.Access, "a revoked key goes on reading the journal", false, ctx.Err() != nil)
	}
}

func connectAs(ctx context.Context, credentials *pki.Credentials, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	transport := credentials.APITransport()
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// renewAll gives every node a new key, and the cluster a new one for evidence.
func (s *Stage) renewAll(ctx context.Context) error {
	s.fault.Single = true // It has no more right to stall a route.
	_, err := s.Cluster.Renew()
	err = errors.Join(err, s.Cluster.ReplaceSigningKey())
	s.hold(ctx)
	return errors.Join(err, s.goesOn(ctx))
}
