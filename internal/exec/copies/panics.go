package copies

import (
	"fmt"
	"runtime/debug"
	"strings"
)

// PanicError is a bug that a machine has met. Every copy of it would meet the same, again after each restart, so it must
// not end the node. Nor may it end a job, which only a rule can. The copy throws its state away, and is stalled.
type PanicError struct {
	cause any
	stack []byte
}

func (p *PanicError) Error() string {
	first, _, _ := strings.Cut(fmt.Sprint(p.cause), "\n")
	return "internal error, please report it with the node's log: " + first
}

// Contain runs some of a copy's work, and returns its panic, if any. Unless it is enabled, a panic is left to show.
func Contain(enabled bool, work func()) (err error) {
	if enabled {
		defer func() {
			if cause := recover(); cause != nil {
				err = &PanicError{cause, debug.Stack()}
			}
		}()
	}
	work()
	return nil
}
