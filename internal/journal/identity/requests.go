package identity

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect"
)

// Journal nodes also read each other's history over HTTP, where no link's introduction keeps lineages apart.
const lineageHeader = "Reprise-Lineage"

type transport struct {
	*Record
	next http.RoundTripper
}

// Transport has a node's requests name its lineage.
func (r *Record) Transport(next http.RoundTripper) http.RoundTripper { return transport{r, next} }

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(lineageHeader, Shown(t.Lineage()))
	return t.next.RoundTrip(request)
}

// Guard refuses requests that name another.
func (r *Record) Guard(path string, next http.Handler) (string, http.Handler) {
	return path, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if own, named := Shown(r.Lineage()), request.Header.Get(lineageHeader); named != "" && named != own {
			refusal := connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s is of lineage %s, and not of %s", r.Self, own, named))
			_ = connect.NewErrorWriter().Write(w, request, refusal) // It fails only if the caller has gone.
			return
		}
		next.ServeHTTP(w, request)
	})
}
