//go:build !linux

package rehearsal

import (
	"context"
	"errors"
	"os/exec"
)

// Run needs Linux.
func Run(context.Context, Links, []*exec.Cmd) error {
	return errors.New("a rehearsal needs the network namespaces of Linux; `reprise bench --round-trip` works here")
}
