package qasm

import (
	"context"
	"errors"
	"testing"
)

func TestExpansionStopsWhenItsContextEnds(t *testing.T) {
	program, err := Parse(`include "stdgates.inc"; qubit q; for int i in [1:1000000] { h q; }`)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := program.BindContext(ctx, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
