package access

import (
	"context"
	"net/http"
	"testing"
)

func TestNamingOneselfWidensNoToken(t *testing.T) {
	for _, narrow := range []Caller{{User: "ada", Job: 7}, {User: "ada", Operator: true, Maintainer: true}} {
		if got, err := callerOf(&grant{caller: narrow, valid: context.Background()}, http.Header{UserHeader: {"ada"}}); err != nil || got != narrow {
			t.Errorf("%+v became %+v: %v", narrow, got, err)
		}
	}
}
