package client

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
)

func TestAWaitForRoomDoesNotUseUpTheRetries(t *testing.T) {
	for _, code := range []connect.Code{connect.CodeResourceExhausted, connect.CodeUnavailable} {
		err := connect.NewError(code, errors.New("wait"))
		if err.Meta().Set(RetryHeader, "1"); !transient(err) {
			t.Errorf("%v is not retried", err)
		}
		if err.Meta().Set(NoRoomHeader, "1"); transient(err) {
			t.Errorf("%v is not left to awaitRoom", err)
		}
	}
}
