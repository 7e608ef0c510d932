// Package contain turns a panic into an error. A bug that some input meets would recur on every node and after every restart, so it must not end one.
package contain

import (
	"fmt"
	"runtime/debug"
	"strings"
)

// Bug is a panic that has been contained.
type Bug struct {
	Cause, Stack string
}

func (b *Bug) Error() string {
	first, _, _ := strings.Cut(b.Cause, "\n")
	return "internal error, please report it with the node's log: " + first
}

// Run returns the work's error, or its panic as a *Bug.
func Run(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = &Bug{fmt.Sprint(cause), string(debug.Stack())}
		}
	}()
	return work()
}

// Func is Run for a goroutine of a group.
func Func(work func() error) func() error { return func() error { return Run(work) } }
