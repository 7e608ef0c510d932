package gateway

import (
	"context"
	"net/http"
	"strings"

	"connectrpc.com/connect"
)

// MindDisk sends callers to other nodes while this one's disk hangs. untilHung returns a context that has ended then. Call it before Serve.
// The cluster's status and the word of a loss are still taken, as are other nodes' reads, which may need only a disk that still reads.
func (g *Gateway) MindDisk(untilHung func() context.Context) {
	g.server.Handler = unlessHung(g.node.ID().String(), untilHung, g.server.Handler)
}

func unlessHung(node string, untilHung func() context.Context, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/reprise.v1.") || !needsMajority(r) {
			next.ServeHTTP(w, r)
			return
		}
		sound := untilHung()
		if sound.Err() != nil {
			// It is not logged, since the log may lie on that disk. The write fails only if the caller has gone.
			_ = connect.NewErrorWriter().Write(w, r, refuse(connect.CodeUnavailable, "the disk of %s hangs; try another journal node", node))
			return
		}
		// No context ends a call that waits for the disk, but its caller notices a closed connection.
		if c, known := r.Context().Value(connectionKey{}).(*connection); known {
			defer context.AfterFunc(sound, func() { _ = c.Close() })()
		}
		next.ServeHTTP(w, r)
	})
}
