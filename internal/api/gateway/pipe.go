package gateway

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	// PipePath takes a stream of ChangeJobs requests. Connect would need HTTP/2 for that, which costs more for each frame than the calls do.
	PipePath = "/reprise.v1.Pipe"
	// Until its result is queued, each call counts callBytes against the pipe's caller, whoever it turns out to be from.
	callBytes = 4 << 10
)

// pipeHandler serves PipePath. Whatever goes wrong with a pipe only ends it, and its client then makes the open calls alone.
type pipeHandler struct {
	batches
	codecs
}

func (p pipeHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close") // The rest of a body must not be read as a request.
	}
	if control.EnableFullDuplex() != nil || control.Flush() != nil {
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	shape := inputs()[reprisev1connect.BatchServiceChangeJobsProcedure]
	calls, codec, weigh := p.newCalls(ctx), p.binary, shape.Binary
	if strings.Contains(r.Header.Get("Content-Type"), "json") {
		codec, weigh = p.json, shape.JSON
	}
	told := p.g.news()
	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		// Requests are counted one by one, since the body has no end.
		for body := bufio.NewReader(r.Body.(*countedBody).body.ReadCloser); p.take(body, codec, weigh, calls, told) == nil; {
			if wait := p.g.door.refusedFor(access.CallerOf(ctx)); wait > 0 {
				history.Sleep(ctx, wait)
			}
		}
	})
	_ = calls.answer(func(response *reprisev1.ChangeJobsResponse) error {
		data, err := codec.Marshal(response)
		if err == nil {
			_, err = w.Write(protowire.AppendBytes(nil, data))
		}
		return cmp.Or(err, control.Flush())
	}, true)
	cancel()
	_ = control.SetReadDeadline(time.Unix(1, 0)) // If that fails, so has the connection.
	reader.Wait()
}

// news is what a client learns only from the headers of a response, and so not through a pipe.
type news struct {
	topology uint64
	growth   string
}

func (g *Gateway) news() news {
	n := news{topology: g.uplink.Topology().Version}
	if g.growth != nil {
		n.growth = g.growth()
	}
	return n
}

// take starts the calls of the next request.
func (p pipeHandler) take(body *bufio.Reader, codec codec, weigh func([]byte) int, calls *openCalls, told news) error {
	size, err := binary.ReadUvarint(body)
	if err != nil {
		return err
	} else if size > MaxRequestBytes {
		return invalid("a request has %d bytes", size)
	}
	door, caller, request := p.g.door, access.CallerOf(calls.ctx), new(reprisev1.ChangeJobsRequest)
	if err := door.hold(caller, requestBytes, int(size)); err != nil {
		return err
	}
	// The last of this function and the calls releases what is held.
	held, weight, users := int(size), 0, new(atomic.Int64)
	users.Store(1)
	ended := func() {
		if users.Add(-1) == 0 {
			door.release(caller, requestBytes, held)
			door.releaseDecoded(caller, weight)
		}
	}
	defer ended()
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	} else if weight, err = door.holdDecoded(caller, weigh(data)); err != nil {
		return err
	} else if err := codec.Unmarshal(data, request); err != nil {
		return err
	} else if calls.ctx.Err() != nil || p.g.unfit != nil && p.g.unfit() || p.g.news() != told {
		return errors.New("a new request would be answered differently")
	} else if len(request.Calls) > maxBatch {
		return invalid("a request has %d calls", len(request.Calls))
	} else if err := door.hold(caller, requestBytes, len(request.Calls)*callBytes); err != nil {
		return err
	}
	held += len(request.Calls) * callBytes
	if users.Add(int64(len(request.Calls))); len(request.Calls) == 0 {
		calls.unanswered.Add(1)
		calls.queue(nil)
		return door.awaitRead(calls.ctx, callWeight+int(size))
	}
	return calls.start(request, ended)
}
