package process

import (
	"cmp"
	"os/exec"
	"slices"
)

var everything = []string{"bwrap", "--dev-bind", "/", "/"}

// CanBind reports whether this machine can give a script Binds.
func CanBind() bool {
	return exec.Command(everything[0], append(everything[1:], "true")...).Run() == nil
}

// binding returns what to put before a script's command. The folder of its socket stays in sight wherever it lies.
func (s *Script) binding(sockets string) []string {
	binds := append(slices.Clone(s.Binds), [2]string{sockets, resolved(sockets)})
	// A folder is mounted before those in it.
	slices.SortStableFunc(binds, func(a, b [2]string) int { return cmp.Compare(len(a[1]), len(b[1])) })
	prefix := slices.Clone(everything)
	for _, each := range binds {
		prefix = append(prefix, "--dev-bind-try", each[0], each[1])
	}
	return append(prefix, "--chdir", s.Dir, "--")
}
