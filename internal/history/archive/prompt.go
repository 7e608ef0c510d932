package archive

import (
	"context"
	"errors"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
)

// firstByteWithin is how long a store may take to begin an answer. The rest of a large object may take much longer.
const firstByteWithin = 5 * time.Second

var errSilent = errors.New("no answer within " + firstByteWithin.String())

// promptly ends a read from a store that is silent, as when its packets are dropped.
func promptly(o *s3.Options) {
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("promptly", awaitFirstByte), middleware.Before)
	})
}

func awaitFirstByte(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
	// The body is read under this context after the call, so it lasts as long as the caller's.
	ctx, cancel := context.WithCancelCause(ctx)
	defer time.AfterFunc(firstByteWithin, func() { cancel(errSilent) }).Stop()
	out, metadata, err := next.HandleInitialize(ctx, in)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		err = errSilent
	}
	return out, metadata, err
}
