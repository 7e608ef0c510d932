package access

import (
	"context"
	"net/http"
	"time"
)

// recheckEvery is how often an open request's certificate is looked at again.
const recheckEvery = 500 * time.Millisecond

// While returns a request that ends once admitted reports false, and a function that releases it.
// A node's certificate is shown once, but what it opens may last for ever.
func While(r *http.Request, admitted func() bool) (_ *http.Request, done func()) {
	ctx, cancel := context.WithCancel(r.Context())
	go func() {
		defer cancel()
		for admitted() {
			select {
			case <-ctx.Done():
				return
			case <-time.After(recheckEvery):
			}
		}
	}()
	return r.WithContext(ctx), cancel
}
