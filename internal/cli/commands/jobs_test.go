package commands

import (
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/client"
)

func TestAWaitThatAnotherRestoreEndsIsNotToBeRepeated(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeDataLoss, errors.New("this is another restore")))
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	api, err := client.New(client.Config{Endpoints: []string{server.URL}, CA: string(ca)})
	if err != nil {
		t.Fatal(err)
	}
	defer api.Close()
	if _, err := (remote{api: api}).await(t.Context(), 7); err == nil || !strings.Contains(err.Error(), "whether the job that was number 7 is left") {
		t.Errorf("it says: %v", err)
	}
}
