package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
)

// NoRoomHeader marks the error of a submission that has to wait until the workers have room.
const NoRoomHeader = "Reprise-No-Room"

// Waiting returns a client that calls report with the reason, each time that
// a submission is told to wait for room. It shares c's connections.
func (c *Client) Waiting(report func(reason string)) *Client {
	derived := *c
	derived.waiting = report
	return &derived
}

func noRoom(err error) (reason string, lacking bool) {
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok || failure.Meta().Get(NoRoomHeader) == "" {
		return "", false
	}
	return failure.Message(), true
}

// awaitRoom repeats a call for as long as the cluster lacks room for it. The cluster is well, so only the context limits that.
func awaitRoom[T any](ctx context.Context, c *Client, call func() (T, error)) (T, error) {
	for {
		response, err := call()
		reason, lacking := noRoom(err)
		if !lacking {
			return response, err
		}
		if c.waiting != nil {
			c.waiting(reason)
		}
		pause, _ := retryHint(err)
		select {
		case <-time.After(jittered(pause)):
		case <-ctx.Done():
			return response, fmt.Errorf("%w while waiting: %w", ctx.Err(), err)
		}
	}
}
