package store

import (
	"context"
	"io"
	"sync/atomic"
)

type meterKey struct{}

// Metered returns a context whose calls raise a count as they get on, even within one large object. The count has no unit.
func Metered(ctx context.Context, count *atomic.Uint64) context.Context {
	return context.WithValue(ctx, meterKey{}, count)
}

func gotOn(ctx context.Context) {
	if count, metered := ctx.Value(meterKey{}).(*atomic.Uint64); metered {
		count.Add(1)
	}
}

// meteredBody is that of a request or an answer.
type meteredBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b meteredBody) Read(data []byte) (int, error) {
	defer gotOn(b.ctx)
	return b.ReadCloser.Read(data)
}
