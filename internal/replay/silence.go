package replay

import (
	"io"
	"slices"
	"time"
)

const (
	// A machine that serves a replay says something every beatEvery.
	beatEvery = time.Second
	// longestSilence leaves time for ssh to ask for a password.
	longestSilence = time.Minute
)

// watched is a connection that tells when, once it has been written to, no byte has moved for too long.
type watched struct {
	io.ReadWriteCloser
	silence *time.Timer
}

func watch(conn io.ReadWriteCloser, silent func()) watched {
	w := watched{conn, time.AfterFunc(longestSilence, silent)}
	w.silence.Stop()
	return w
}

func (w watched) Read(p []byte) (int, error) {
	defer w.silence.Reset(longestSilence)
	return w.ReadWriteCloser.Read(p)
}

// Write goes in pieces, since a first order may take longer than a silence may last.
func (w watched) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, pipeBuffer) {
		w.silence.Reset(longestSilence)
		n, err := w.ReadWriteCloser.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
