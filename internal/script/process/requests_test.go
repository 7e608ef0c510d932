package process

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type panickingHost struct{}

func (panickingHost) Print(string, string, []byte) {}

func (panickingHost) Answer(context.Context, []byte, *os.File) []byte { panic("no such job") }

func TestARequestThatPanicsTheHostFailsOnlyItsScript(t *testing.T) {
	python, err := FindPython("")
	if err != nil {
		t.Skip(err)
	}
	const asks = `import os, socket
host = socket.socket(socket.AF_UNIX)
host.connect(os.environ["REPRISE_SCRIPT_SOCKET"])
host.sendall(b"\0\0\0\2{}")
host.recv(1)
`
	python.library = t.TempDir()
	launcher := filepath.Join(python.library, launcherName)
	if err := errors.Join(os.MkdirAll(filepath.Dir(launcher), 0o700), os.WriteFile(launcher, []byte(asks), 0o600)); err != nil {
		t.Fatal(err)
	}
	_, err = python.Run(t.Context(), Script{Dir: t.TempDir()}, panickingHost{})
	if failure, ok := errors.AsType[Exceeded](err); !ok || !strings.Contains(string(failure), "no such job") {
		t.Errorf("the script ended with %v", err)
	}
}
