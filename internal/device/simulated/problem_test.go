package simulated

import "testing"

func TestNoneIsNotZero(t *testing.T) {
	if p, err := decodeProblem([]byte(`{"omega": [1], "k": null, "initial": null}`)); err != nil || p.K.At(0) != 1 {
		t.Errorf("k of None gives %v, %v, want its default", p, err)
	}
	for _, program := range []string{`{"omega": [1, null]}`, `{"k": []}`, `{"ks": [[0, null]]}`, `{"couplings": [[0, 1, null]]}`, `{"initial": [null]}`} {
		if p, err := decodeProblem([]byte(program)); err == nil {
			t.Errorf("%s is read as %v", program, p)
		}
	}
}
