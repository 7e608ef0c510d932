package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
)

func TestANodeWhoseDiskHangsEndsItsCallsAndRefusesNewOnes(t *testing.T) {
	t.Parallel()
	sound, hang := context.WithCancel(t.Context())
	diskReturns := make(chan struct{})
	server := httptest.NewUnstartedServer(unlessHung("journal-1", func() context.Context { return sound }, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == reprisev1connect.RepriseServiceLogsProcedure {
			hang()
			<-diskReturns
		}
	})))
	server.Listener, server.Config.ConnContext = newConnections(server.Listener, newDoor()), withConnection
	server.StartTLS()
	defer server.Close()
	defer close(diskReturns)
	for _, call := range []struct {
		path string
		want int
	}{
		{reprisev1connect.RepriseServiceGetJobProcedure, http.StatusOK},
		{reprisev1connect.RepriseServiceLogsProcedure, 0},
		{reprisev1connect.RepriseServiceGetJobProcedure, http.StatusServiceUnavailable},
		{PipePath, http.StatusServiceUnavailable},
		{reprisev1connect.RepriseServiceGetClusterProcedure, http.StatusOK},
	} {
		got := 0
		if response, err := server.Client().Post(server.URL+call.path, "application/proto", nil); err == nil {
			got = response.StatusCode
			response.Body.Close()
		}
		if got != call.want {
			t.Errorf("%s gave %d, want %d", call.path, got, call.want)
		}
	}
}
