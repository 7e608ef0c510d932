package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/gen/historypb/historypbconnect"
	"github.com/reprise-grid/reprise/internal/history/archive/store"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/platform/serving"
)

const (
	// The first heartbeat comes soon, so that a node which has others to ask need wait only promptWithin for a sign of life.
	firstHeartbeat, promptWithin = 100 * time.Millisecond, 300 * time.Millisecond
	heartbeatEvery               = 400 * time.Millisecond
	// silentAfter is how long a node may send nothing before it is given up on.
	silentAfter     = 2 * time.Second
	maxRequestBytes = 4 << 20
)

var (
	// ErrBadRequest marks a question that no replica can answer.
	ErrBadRequest = errors.New("bad history request")
	errSilent     = errors.New("it does not answer")
)

// Emit takes the next piece of an answer, as described by historypb.ReadResponse, and may keep it.
type Emit = func(data []byte, epoch model.Epoch) error

// Node answers for the lanes that one journal node replicates.
type Node interface {
	// Read ignores the request's Skip.
	Read(ctx context.Context, request *historypb.ReadRequest, emit Emit) error
}

// readOn has a node answer. Somebody waits for that, and may have other nodes to ask.
func readOn(ctx context.Context, node Node, request *historypb.ReadRequest, emit Emit) error {
	return node.Read(store.Awaited(ctx), request, skipping(request.Skip, emit))
}

// skipping drops the first bytes of an answer.
func skipping(skip uint64, emit Emit) Emit {
	return func(data []byte, epoch model.Epoch) error {
		if skip > uint64(len(data)) {
			skip -= uint64(len(data))
			return nil
		}
		data, skip = data[skip:], 0
		return emit(data, epoch)
	}
}

// NewHandler serves a node's HistoryService. It checks no credentials: mount it
// where only operators and journal nodes can reach it. While hung reports that
// the node's disk is so, a read that gets no further sends no sign of life, and its caller passes on.
func NewHandler(node Node, hung func() bool) (path string, handler http.Handler) {
	// Inputs hardly compress, and gzip would cost more than all the rest of a read.
	return historypbconnect.NewHistoryServiceHandler(service{node, hung}, serving.Options(maxRequestBytes))
}

type service struct {
	node Node
	hung func() bool
}

func (s service) Read(ctx context.Context, request *connect.Request[historypb.ReadRequest], stream *connect.ServerStream[historypb.ReadResponse]) error {
	var (
		mu        sync.Mutex
		done      bool
		heartbeat *time.Timer
	)
	send := func(data []byte, epoch model.Epoch) error {
		mu.Lock()
		defer mu.Unlock()
		if done {
			return nil
		}
		defer heartbeat.Reset(heartbeatEvery)
		if len(data) == 0 && epoch == 0 && s.hung() {
			return nil
		}
		return stream.Send(&historypb.ReadResponse{Data: data, Epoch: uint64(epoch)})
	}
	mu.Lock()
	// If a heartbeat cannot be sent, the context ends the read.
	heartbeat = time.AfterFunc(firstHeartbeat, func() { _ = send(nil, 0) })
	mu.Unlock()

	err := readOn(ctx, s.node, request.Msg, send)

	mu.Lock()
	defer mu.Unlock()
	done = true
	heartbeat.Stop()
	switch {
	case err == nil:
		return nil
	case errors.Is(err, history.ErrBehind):
		return connect.NewError(connect.CodeOutOfRange, err)
	case errors.Is(err, history.ErrExpired):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, history.ErrDamaged):
		return connect.NewError(connect.CodeDataLoss, err)
	case errors.Is(err, history.ErrNoArchive):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, ErrBadRequest):
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

// readRemote asks the node at a base URL, which has that long to begin.
func readRemote(ctx context.Context, client connect.HTTPClient, url string, patience time.Duration, request *historypb.ReadRequest, emit Emit) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer watchdog.Stop()
	explain := func(err error) error {
		switch {
		case err == nil:
			return nil
		case errors.Is(context.Cause(ctx), errSilent):
			err = errSilent
		case connect.CodeOf(err) == connect.CodeOutOfRange:
			err = history.ErrBehind
		case connect.CodeOf(err) == connect.CodeNotFound:
			err = expiredError(errors.Unwrap(err).Error())
		case connect.CodeOf(err) == connect.CodeFailedPrecondition:
			err = archiveError{err}
		}
		return fmt.Errorf("%s: %w", url, err)
	}

	service := historypbconnect.NewHistoryServiceClient(client, url, connect.WithAcceptCompression("gzip", nil, nil))
	stream, err := service.Read(ctx, connect.NewRequest(request))
	if err != nil {
		return explain(err)
	}
	defer func() {
		// Closing first would wait for the rest of an answer that was cut short.
		cancel(nil)
		stream.Close()
	}()
	for stream.Receive() {
		// The time that the caller takes is not the node's silence.
		watchdog.Stop()
		if piece := stream.Msg(); len(piece.Data) > 0 || piece.Epoch > 0 {
			if err := emit(piece.Data, model.Epoch(piece.Epoch)); err != nil {
				return err
			}
		}
		watchdog.Reset(silentAfter)
	}
	return explain(stream.Err())
}
