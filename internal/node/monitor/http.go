package monitor

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// maxScrapes may run at once. The port asks for no credentials.
const maxScrapes = 4

// Handler serves /metrics, /healthz and /readyz. None of them names a user, a job or a device.
func (m *Monitor) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	m.Checks(mux, true)
	return mux
}

// Checks adds /healthz, which passes while the node's actors run, and /readyz,
// which passes while it can do its work. explain makes a failure say why.
func (m *Monitor) Checks(mux *http.ServeMux, explain bool) {
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		_, alive := Ask[ping](r.Context(), m.Mesh, actor.PortMonitor, ping{})
		verdict(w, alive, "the node's actors do not answer")
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		status, why := m.ownView(r.Context()), "not ready"
		if explain {
			why = strings.Join(status.Problems, "\n")
		}
		verdict(w, status.Ready, why)
	})
}

func verdict(w http.ResponseWriter, passed bool, why string) {
	if passed {
		fmt.Fprintln(w, "ok")
	} else {
		http.Error(w, why, http.StatusServiceUnavailable)
	}
}
