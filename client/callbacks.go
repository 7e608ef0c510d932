package client

import (
	"reflect"
	"runtime"
)

// callBack runs the user's code on one of a session's goroutines, where inCallback can see it.
//
//go:noinline
func callBack(f func()) { f() }

// inCallback reports whether its caller runs within callBack. Only the stack can tell that from another goroutine that calls meanwhile.
func inCallback() bool {
	entry := reflect.ValueOf(callBack).Pointer()
	var callers [64]uintptr
	for skip := 0; ; skip += len(callers) {
		n := runtime.Callers(skip, callers[:])
		for _, pc := range callers[:n] {
			if runtime.FuncForPC(pc-1).Entry() == entry {
				return true
			}
		}
		if n < len(callers) {
			return false
		}
	}
}
