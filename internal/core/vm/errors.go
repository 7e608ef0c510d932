package vm

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
)

// Code classifies a run-time error. Codes are stable. Messages are the same on
// every node, but a release may reword them. Hosts may add codes of their own.
type Code string

// The codes that the VM raises.
const (
	CodeFail         Code = "fail"          // the program called fail()
	CodeType         Code = "type"          // an operand of the wrong type
	CodeValue        Code = "value"         // the right type but a bad value
	CodeArgument     Code = "argument"      // a call that does not fit the parameters
	CodeName         Code = "name"          // a variable read before assignment
	CodeAttribute    Code = "attribute"     // no such field or method
	CodeIndex        Code = "index"         // an index out of range
	CodeKey          Code = "key"           // a missing key
	CodeZeroDivision Code = "zero_division" // division or remainder by zero
	CodeOverflow     Code = "overflow"      // an integer outside 64 bits
	CodeFrozen       Code = "frozen"        // a change to a frozen value
	CodeDepth        Code = "depth"         // MaxCallDepth or MaxValueDepth
	CodeMemory       Code = "memory"        // the machine's memory limit
	CodeCost         Code = "cost"          // MaxOpFuel, MaxEncodedBytes or colliding keys
	CodeHost         Code = "host"          // a host function's error that had no code
	CodeInternal     Code = "internal"      // a bug in the VM or in a host function
)

// ErrBlock is returned by a host function to suspend its thread until Resume.
var ErrBlock = errors.New("vm: the thread is blocked")

// Position is a place in a source file. Lines and columns count from 1.
type Position struct {
	File      string
	Line, Col int
}

// String returns "file:line:col".
func (p Position) String() string { return fmt.Sprintf("%s:%d:%d", p.File, p.Line, p.Col) }

// CompileError says why a source file was refused.
type CompileError struct {
	Pos     Position
	Message string
}

// Error returns "file:line:col: message".
func (e *CompileError) Error() string { return e.Pos.String() + ": " + e.Message }

// Error is a program's run-time error.
type Error struct {
	Code    Code
	Message string
	// Postmortem is the whole stack with its variables, if the machine was asked to keep it.
	Postmortem []Frame
	// Stack lists the open calls, outermost first, without their variables.
	// It is set by Run, and omits the middle of a very deep stack.
	Stack []Frame
	// Omitted counts the calls that are left out before Stack[OmittedAt], under rules that say so.
	Omitted, OmittedAt int
}

const maxMessageBytes = 4096

// Errorf makes an error for a host function to return.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: abbreviate(fmt.Sprintf(format, args...), maxMessageBytes)}
}

// Error returns the message.
func (e *Error) Error() string { return e.Message }

// Traceback renders the stack and the message on several lines.
func (e *Error) Traceback() string {
	var b strings.Builder
	b.WriteString("Traceback (most recent call last):\n")
	for i, f := range e.Stack {
		if e.Omitted > 0 && i == e.OmittedAt {
			fmt.Fprintf(&b, "  ... calls left out: %d\n", e.Omitted)
		}
		fmt.Fprintf(&b, "  %s: in %s\n", f.Pos, f.Function)
	}
	fmt.Fprintf(&b, "Error (%s): %s", e.Code, e.Message)
	return b.String()
}

// abbreviate returns valid UTF-8 of about limit bytes at most.
func abbreviate(s string, limit int) string {
	if len(s) > limit {
		s = s[:limit] + "..."
	}
	return strings.ToValidUTF8(s, "\uFFFD")
}

// raise abandons the current operation. See "Errors" in the package comment.
func raise(code Code, format string, args ...any) {
	panic(Errorf(code, format, args...))
}

// asError converts a recovered panic. A bug that a program can trigger would
// recur on every node that replays it, so it too ends only the thread.
func asError(recovered any) *Error {
	switch e := recovered.(type) {
	case *Error:
		return e
	case runtime.Error:
		return Errorf(CodeInternal, "internal error, please report it: %v", e)
	}
	panic(recovered)
}

// catch is deferred by entry points to turn raise into a returned error.
func catch(err *error) {
	if r := recover(); r != nil {
		*err = asError(r)
	}
}
