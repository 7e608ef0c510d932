package qasm

import (
	"encoding/json"
	"testing"
)

func TestADevicesOwnGateIsListedByNameWithItsDefinition(t *testing.T) {
	for source, want := range map[string]string{
		"gate link(t) a, b { crx(t) b, a; } link(2) $5, $3;": `[{"name":"link","qubits":[5,3],"params":[2],"definition":[{"name":"crx","qubits":[1,0],"params":[2]}]}]`,
		"gate link__7(t) a, b { } link__7(2) $5, $3;":        `[{"name":"link","qubits":[5,3],"params":[2],"definition":[]}]`,
		"opaque link_0(t) a, b; link_0(2) $5, $3;":           `[{"name":"link","qubits":[5,3],"params":[2]}]`,
		"gate link a, b { x b; } link $5, $3;":               `[{"name":"x","qubits":[3]}]`,
		"gate linked(t) a, b { x b; } linked(2) $5, $3;":     `[{"name":"x","qubits":[3]}]`,
	} {
		program, err := Parse(source)
		if err != nil {
			t.Fatal(err)
		}
		listing, err := program.List(t.Context(), nil, OwnGate{Name: "link", Qubits: 2, Params: 1})
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := json.Marshal(listing.Instructions); string(got) != want {
			t.Errorf("%s: got %s", source, got)
		}
	}
}
