package files

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
)

// errAbsent is a node's answer about a piece that it lacks.
var errAbsent = errors.New("no such piece")

var errGarbled = errors.New("a piece did not arrive as it was sent")

func refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

func invalid(format string, args ...any) error {
	return refuse(connect.CodeInvalidArgument, format, args...)
}

// unavailable hides its cause's code, which is about another node's request.
func unavailable(what string, cause error) error {
	return refuse(connect.CodeUnavailable, "%s; see `reprise cluster`: %s", what, cause.Error())
}
