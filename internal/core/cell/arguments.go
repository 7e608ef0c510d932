package cell

import (
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// latestInstant, in the year 2200, leaves room to add any duration without overflow.
const latestInstant = 7.25e9

// arguments reads the arguments of a host call. After a bad one it returns
// harmless values, so a function checks err once.
type arguments struct {
	call     *vm.Call
	function string
	err      error
}

func (a *arguments) at(i int) vm.Value { return a.call.Arg(i) }

func (a *arguments) fail(code vm.Code, format string, args ...any) {
	if a.err == nil {
		a.err = vm.Errorf(code, "%s: %s", a.function, fmt.Sprintf(format, args...))
	}
}

func (a *arguments) mistyped(param, want string, v vm.Value) {
	a.fail(vm.CodeType, "%s must be %s, not %s", param, want, v.Kind())
}

func (a *arguments) int(param string, v vm.Value) int64 {
	i, ok := v.AsInt()
	if !ok {
		a.mistyped(param, "an int", v)
	}
	return i
}

// label reads an int that is 0 if omitted.
func (a *arguments) label(param string, i int) int64 {
	if v := a.at(i); !v.IsAbsent() {
		return a.int(param, v)
	}
	return 0
}

func (a *arguments) between(param string, v vm.Value, low, high int64) int64 {
	i := a.int(param, v)
	if i < low || i > high {
		a.fail(vm.CodeValue, "%s must be from %d to %d, not %d", param, low, high, i)
		return low
	}
	return i
}

func (a *arguments) flag(i int, fallback bool) bool {
	if a.at(i).IsAbsent() {
		return fallback
	}
	return a.at(i).Truth()
}

func (a *arguments) name(param string, v vm.Value) string {
	s, ok := v.AsString()
	switch {
	case !ok:
		a.mistyped(param, "a string", v)
	case len(s) > maxNameBytes || !utf8.ValidString(s):
		a.fail(vm.CodeValue, "%s must be valid UTF-8 of at most %d bytes", param, maxNameBytes)
	}
	return s
}

// choice returns the index of a string among the options.
func (a *arguments) choice(param string, v vm.Value, options []string) int {
	s, _ := v.AsString()
	i := slices.Index(options, s)
	if i < 0 {
		a.fail(vm.CodeValue, "%s must be one of %q, not %s", param, options, v.String())
	}
	return max(i, 0)
}

func (a *arguments) list(param string, v vm.Value) []vm.Value {
	list, ok := v.AsSlice()
	if !ok {
		a.mistyped(param, "a list", v)
	}
	return list
}

func (a *arguments) seconds(param string, v vm.Value, limit float64) float64 {
	seconds, ok := v.AsFloat()
	switch {
	case !ok:
		a.mistyped(param, "a number of seconds", v)
	case seconds >= 0 && seconds <= limit:
		return seconds
	default:
		a.fail(vm.CodeValue, "%s must be from 0 to %.0f seconds, not %s", param, limit, v.String())
	}
	return 0
}

func (a *arguments) duration(param string, v vm.Value) model.Time {
	return model.Time(math.Round(a.seconds(param, v, maxSeconds) * 1e9))
}

// instant is the inverse of timeValue. It is never 0, which means "no stated time".
func (a *arguments) instant(param string, v vm.Value) model.Time {
	return max(1, model.Time(math.Round(a.seconds(param, v, latestInstant)*1e6))*1000)
}
