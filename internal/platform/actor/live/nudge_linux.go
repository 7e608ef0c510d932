package live

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// nudger makes short timers punctual. An idle Go process sleeps for whole milliseconds, which is as long as a lane's beat.
// So a kernel timer is put among the sockets that it waits for. Nothing reads it: the runtime looks at its timers whenever it wakes.
type nudger struct {
	fd   int
	file *os.File
}

// after wakes the runtime once that time has passed. Without a kernel timer, the actor's is only a little late.
func (n *nudger) after(wait time.Duration) {
	const longest = 2 * time.Millisecond
	if wait <= 0 || wait > longest {
		return
	}
	if n.file == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return
		}
		n.fd, n.file = fd, os.NewFile(uintptr(fd), "timer")
	}
	_ = unix.TimerfdSettime(n.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil)
}

func (n *nudger) close() {
	if n.file != nil {
		n.file.Close()
	}
}
