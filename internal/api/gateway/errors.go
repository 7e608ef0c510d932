package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/gateway/tail"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/producer"
)

// RetryHeader, on an error, says how many milliseconds to wait before a retry.
const RetryHeader = "Retry-After-Ms"

// NoRoomHeader, on an error, says that a submission has to wait until the workers have room, however long that takes.
const NoRoomHeader = "Reprise-No-Room"

// roomHint is the wait suggested then.
const roomHint = 500 * time.Millisecond

// busyHint is the wait suggested when the cause of an overload does not imply one.
const busyHint = 100 * time.Millisecond

func refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

func invalid(format string, args ...any) error {
	return refuse(connect.CodeInvalidArgument, format, args...)
}

// firstInvalid returns the first failed check, if any, as the caller's mistake.
func firstInvalid(checks ...error) error {
	for _, err := range checks {
		if err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	return nil
}

func overloaded(wait time.Duration, cause error) error {
	wait = wait.Truncate(time.Millisecond) + time.Millisecond
	return exhausted(wait, fmt.Errorf("%w; retry the same request in %v", cause, wait))
}

func exhausted(wait time.Duration, cause error) *connect.Error {
	err := connect.NewError(connect.CodeResourceExhausted, cause)
	err.Meta().Set(RetryHeader, strconv.FormatInt(wait.Milliseconds(), 10))
	return err
}

// unexamined marks a refusal by the door that was made with no look for an earlier try, and so does not mean "never accepted".
func unexamined(refusal error) error {
	plain, coded := errors.AsType[*connect.Error](refusal)
	if !coded {
		return refusal
	}
	marked := connect.NewError(plain.Code(), fmt.Errorf("%w. If this is a repeat, its outcome is unknown: an earlier try may have been saved", plain.Unwrap()))
	maps.Copy(marked.Meta(), plain.Meta())
	return marked
}

func operatorOnly(ctx context.Context, action string) error {
	if access.CallerOf(ctx).Operator {
		return nil
	}
	return refuse(connect.CodePermissionDenied, "only an operator may %s; use an operator's token, without %s", action, access.UserHeader)
}

func refuseHTTP(w http.ResponseWriter, r *http.Request, err error) {
	noteRefusal(r.Context(), access.KnownAuthor(r.Context()), err)
	countRefusal(r.Context(), err)
	_ = connect.NewErrorWriter().Write(w, r, err) // It fails only if the caller has gone.
}

// offeredError is the failure of a request whose messages may have been saved.
type offeredError struct{ error }

func (e offeredError) Unwrap() error { return e.error }

func afterOffer(err error) error {
	if err == nil {
		return nil
	}
	return offeredError{err}
}

// public gives an error the code that tells a client whether to retry.
func public(ctx context.Context, err error) error {
	if offered, is := errors.AsType[offeredError](err); is {
		err = public(ctx, offered.error)
		// A caller who has just lost its rights would take these for a sure refusal.
		if code := connect.CodeOf(err); ctx.Err() != nil && (code == connect.CodeUnauthenticated || code == connect.CodeNotFound) {
			return refuse(connect.CodeUnavailable, "the request was cut off, and its messages may be saved: %w", context.Cause(ctx))
		}
		return err
	}
	_, coded := errors.AsType[*connect.Error](err)
	_, noRoom := errors.AsType[producer.NoRoomError](err)
	switch {
	case err == nil:
		return nil
	case errors.Is(context.Cause(ctx), access.ErrRevoked), errors.Is(context.Cause(ctx), access.ErrExpired):
		return connect.NewError(connect.CodeUnauthenticated, context.Cause(ctx))
	case errors.Is(context.Cause(ctx), access.ErrUnconfirmed):
		return connect.NewError(connect.CodeUnavailable, access.ErrUnconfirmed)
	case errors.Is(context.Cause(ctx), errUnshared):
		return connect.NewError(connect.CodeNotFound, errUnshared)
	case errors.Is(context.Cause(ctx), errEvicted):
		return overloaded(busyHint, errEvicted)
	case ctx.Err() != nil:
		return ctx.Err()
	case coded:
		return err
	case errors.Is(err, history.ErrArchiveDown), errors.Is(err, history.ErrExpired): // Every node would fail in the same way.
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case noRoom:
		refusal := exhausted(roomHint, err)
		refusal.Meta().Set(NoRoomHeader, "1")
		return refusal
	case errors.Is(err, producer.ErrGap):
		return refuse(connect.CodeAborted, "%w; send each part's messages again, from the first that is not acknowledged", err)
	case errors.As(err, new(*producer.ForgottenError)):
		return refuse(connect.CodeFailedPrecondition, "%w; if the message is new, send it with a recent after_epoch, which the %s header starts with", err, NowHeader)
	case errors.Is(err, producer.ErrBusy), errors.Is(err, tail.ErrOverflow):
		return overloaded(busyHint, err)
	}
	// What remains is this node's trouble, and another may do better.
	return connect.NewError(connect.CodeUnavailable, err)
}

// errorCodes applies public to every handler.
type errorCodes struct{ explain func(error) error }

func (c errorCodes) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, req)
		return response, public(ctx, c.explain(err))
	}
}

func (c errorCodes) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return public(ctx, c.explain(next(ctx, conn)))
	}
}

func (errorCodes) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
