package replay

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"time"
)

// endsWithin is how long a process gets to end by itself.
const endsWithin = time.Second

// Machine connects to a process that calls ServeWorker. The replay closes the connection
// when it is over, which must end any read or write. A replay that has to begin again connects again.
type Machine func(ctx context.Context) (io.ReadWriteCloser, error)

// Process is a Machine that is reached through a command's standard input and output. The
// command may well be ssh. env is added to its environment.
func Process(command []string, env ...string) Machine {
	return func(context.Context) (io.ReadWriteCloser, error) {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), env...)
		stdin, inErr := cmd.StdinPipe()
		stdout, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr); err != nil {
			return nil, err
		}
		return process{stdout, stdin, cmd}, cmd.Start()
	}
}

type process struct {
	io.Reader
	io.WriteCloser
	cmd *exec.Cmd
}

// Close ends the process, and returns how it ended. Closing its input first lets it remove its files.
func (p process) Close() error {
	_ = p.WriteCloser.Close() // it may have ended already
	defer time.AfterFunc(endsWithin, func() { _ = p.cmd.Process.Kill() }).Stop()
	return p.cmd.Wait()
}
