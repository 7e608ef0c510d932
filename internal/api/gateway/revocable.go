package gateway

import (
	"context"
	"io"
	"net/http"
	"time"
)

// revocableBody ends a request whose caller loses access before it has all come. A body can be held back for any time.
type revocableBody struct {
	io.ReadCloser
	w http.ResponseWriter
	r *http.Request
}

func (b revocableBody) Read(p []byte) (int, error) {
	ctx, interrupted := b.r.Context(), make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		_ = http.NewResponseController(b.w).SetReadDeadline(time.Unix(1, 0)) // If that fails, so has the connection.
	})
	n, err := b.ReadCloser.Read(p)
	if stop() {
		return n, err
	}
	<-interrupted
	if b.r.ProtoMajor == 1 {
		b.w.Header().Set("Connection", "close") // Its deadline would end the next request too.
	}
	return 0, public(ctx, ctx.Err())
}
