package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/platform/backoff"
)

// FilesPath is where the bytes of jobs' files go in and out. files.proto says how.
const FilesPath = "/reprise.v1.Files"

// A request that moves no byte for transferPatience goes to the next node. That allows for a queue of others' pieces, and doubles with each round of the nodes.
var transferPatience = backoff.Waits[time.Duration]{First: 10 * time.Second, Most: 80 * time.Second}

var errSilent = errors.New("the node has gone silent")

// Exchange makes a plain HTTP request of a node, and returns the body of its answer, or its refusal as a *connect.Error.
func Exchange(over *http.Client, request *http.Request) (io.ReadCloser, error) {
	response, err := over.Do(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	var said struct {
		Code    connect.Code `json:"code"`
		Message string       `json:"message"`
	}
	if json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&said) != nil || said.Code == 0 {
		return nil, fmt.Errorf("%s answered %s", request.URL.Host, response.Status)
	}
	refusal := connect.NewWireError(said.Code, errors.New(said.Message))
	refusal.Meta()[RetryHeader] = response.Header[RetryHeader]
	return nil, refusal
}

// transfer is the requests for one upload or download, which keep to a node for as long as it works.
type transfer struct {
	*Client
	node atomic.Int32
}

func (c *Client) newTransfer() *transfer {
	t := &transfer{Client: c}
	t.node.Store(c.preferred.Load())
	return t
}

// attempt makes one request at a URL, and calls moved whenever bytes have. refused is an error that no other node would cure.
type attempt func(ctx context.Context, url string, moved func()) (gained bool, refused, err error)

// persist makes attempts until one succeeds, or none has gained anything for as long as the client retries.
func (t *transfer) persist(ctx context.Context, try attempt) error {
	retries, hopeAt := retries{client: t.Client}, time.Now()
	for {
		urls, node := t.endpoints.Load().urls, t.node.Load()
		endpoint, patience := int(node)%len(urls), transferPatience.Nth(retries.failures/len(urls))
		call, cancel := context.WithCancelCause(ctx)
		watch := time.AfterFunc(patience, func() { cancel(errSilent) })
		gained, refused, err := try(call, strings.TrimRight(urls[endpoint], "/")+FilesPath, func() { watch.Reset(patience) })
		watch.Stop()
		cancel(nil)
		switch {
		case refused != nil || err == nil:
			return refused
		case ctx.Err() != nil:
			return ctx.Err()
		case gained:
			retries.failures, retries.refusals, hopeAt = 0, 0, time.Now()
		}
		pause, final := retries.after(endpoint, err)
		if final != nil {
			return final
		} else if time.Since(hopeAt) > t.retryFor && retries.failures > len(urls) {
			return t.gaveUp(err)
		}
		t.node.CompareAndSwap(node, node+1)
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// watchedReader tells of each read.
type watchedReader struct {
	io.Reader
	moved func()
}

func (r watchedReader) Read(p []byte) (int, error) {
	defer r.moved()
	return r.Reader.Read(p)
}
