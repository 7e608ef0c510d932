package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
)

func TestARequestOfAnyOtherLineageIsRefused(t *testing.T) {
	ask := func(lineage, procedure, named string) (said string, _ error) {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, procedure, nil), http.Header{}
		request.Header.Set(RecoveryHeader, named)
		err := (&Gateway{lineage: func() string { return lineage }}).sameLineage(response, request)
		return response.Get(RecoveryHeader), err
	}
	const submit, status = reprisev1connect.RepriseServiceSubmitProcedure, reprisev1connect.RepriseServiceGetClusterProcedure
	lineages := []string{"", "+7", "1700000000-WORD", "0123456789abcdef", "fedcba9876543210"}
	for _, known := range lineages {
		number, err := ask(known, submit, "")
		if number == "" || err != nil {
			t.Fatalf("a new client of %q hears %q, %v", known, number, err)
		}
		for _, own := range lineages {
			if _, err := ask(own, submit, number); (err == nil) != (own == known) || err != nil && connect.CodeOf(err) != connect.CodeDataLoss {
				t.Errorf("a client of %q, at a node of %q: %v", known, own, err)
			}
			if said, err := ask(own, status, number); said != "" || err != nil {
				t.Errorf("a call that a stray may answer gives %q, %v", said, err)
			}
		}
	}
	// These are the numbers that 09fbddb7 gave.
	for known, number := range map[string]string{"+7": "7", "1700000000-WORD": "578480023889644705405424694588929394853996920832", "1700000000-WORD+2": "578480023889644705405424694588929394853996920834"} {
		for _, own := range append(lineages, "1700000000-WORD+2") {
			if said, err := ask(own, submit, number); (err == nil) != (own == known) || (said == number) != (own == known) {
				t.Errorf("an earlier release's client of %q hears %q from a node of %q: %v", known, said, own, err)
			}
		}
	}
	if _, err := ask("", submit, "-1"); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("no number gives %v", err)
	}
}
