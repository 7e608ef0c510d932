package commands

import (
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/client"
)

// remoteOf returns a client of a stand-in for a cluster.
func remoteOf(t *testing.T, cluster http.Handler) remote {
	server := httptest.NewUnstartedServer(cluster)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	api, err := client.New(client.Config{Endpoints: []string{server.URL}, CA: string(ca)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { api.Close() })
	return remote{newPrinter(new(cobra.Command)), api}
}

func TestAWaitThatAnotherRestoreEndsIsNotToBeRepeated(t *testing.T) {
	r := remoteOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeDataLoss, errors.New("this is another restore")))
	}))
	if _, err := r.await(t.Context(), 7); err == nil || !strings.Contains(err.Error(), "whether the job that was number 7 is left") {
		t.Errorf("it says: %v", err)
	}
}
