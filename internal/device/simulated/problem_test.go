package simulated

import (
	"strings"
	"testing"
)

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

func TestWhatAProgramGivesTwiceIsRefused(t *testing.T) {
	check := func(keys string) error {
		problem, err := decodeProblem([]byte(`{"omega": [0, 0, 0], "duration": 1, ` + keys + `}`))
		if err != nil {
			return err
		}
		return problem.Validate(1)
	}
	for keys, want := range map[string]string{
		`"k": 0.5, "K": 5`:                               `"K" and "k" are one key`,
		`"Duration": 2`:                                  `"Duration" and "duration" are one key`,
		`"couplings": [[0, 1, 1], [0, 1, 1]]`:            "(0, 1) is listed twice",
		`"couplings": [[0, 1, 1], [1, 2, 1], [1, 0, 2]]`: "(1, 0) is listed twice",
	} {
		if err := check(keys); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", keys, err, want)
		}
	}
	if err := check(`"K": 5, "ks": 1, "couplings": [[0, 1, 1], [2, 1, 1], [0, 2, 1]]`); err != nil {
		t.Error(err)
	}
}
