package rehearsal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// mtu is large, since each packet costs two system calls here.
	mtu = 60_000
	// lastWords is how long the first machine has to say why it fails, once another has.
	lastWords = 2 * time.Second
)

// host is one machine's end of the network.
type host struct {
	device *os.File
	// alarm rings when the next packet is due. Go's own timers may be a millisecond late.
	alarm   *os.File
	alarmFD int

	mu sync.Mutex
	in inlet
}

// Run runs the commands, each as the machine of its index, until all have ended. It ends
// them if one fails or the context ends. Nothing of the network outlives them.
func Run(ctx context.Context, links Links, commands []*exec.Cmd) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	hosts := make([]*host, len(commands))
	var opening, running sync.WaitGroup
	for i, command := range commands {
		hosts[i] = new(host)
		defer hosts[i].close()
		opening.Add(1)
		running.Go(func() {
			// The thread is never given back, as it has left the process's namespace. A command inherits the thread's.
			runtime.LockOSThread()
			if err := hosts[i].open(i); err != nil {
				end(fmt.Errorf("cannot give a machine a network of its own, which needs root and /dev/net/tun: %w", err))
			}
			opening.Done()
			if opening.Wait(); ctx.Err() != nil {
				return
			} else if err := run(ctx, command); err != nil {
				time.Sleep(min(time.Duration(i), 1) * lastWords)
				end(fmt.Errorf("machine %d: %w", i, err))
			}
		})
	}
	opening.Wait()
	began := time.Now()
	for i := 0; i < len(hosts) && ctx.Err() == nil; i++ {
		go hosts[i].send(links, began, hosts)
		go hosts[i].receive(links, began)
	}
	running.Wait()
	return context.Cause(ctx)
}

func run(ctx context.Context, command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := command.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(syscall.SIGTERM) })()
	return command.Wait()
}

// open moves the calling thread into a new namespace, whose only way out is the host's device.
func (h *host) open(machine int) (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	if h.alarmFD, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
		return err
	}
	h.alarm = os.NewFile(uintptr(h.alarmFD), "alarm")
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	defer unix.Close(socket)
	set := func(fd int, name string, request uint, fill func(*unix.Ifreq)) {
		if change, _ := unix.NewIfreq(name); err == nil {
			fill(change)
			err = unix.IoctlIfreq(fd, request, change)
		}
	}
	const name, queuedPackets = "link0", 10_000
	up := func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }
	set(device, name, unix.TUNSETIFF, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) })
	set(socket, name, unix.SIOCSIFMTU, func(r *unix.Ifreq) { r.SetUint32(mtu) })
	set(socket, name, unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(queuedPackets) })
	set(socket, name, unix.SIOCSIFADDR, func(r *unix.Ifreq) { _ = r.SetInet4Addr(Address(machine).AsSlice()) })
	set(socket, name, unix.SIOCSIFNETMASK, func(r *unix.Ifreq) { _ = r.SetInet4Addr([]byte{255, 255, 0, 0}) })
	set(socket, name, unix.SIOCSIFFLAGS, up)
	set(socket, "lo", unix.SIOCSIFFLAGS, up)
	h.device = os.NewFile(uintptr(device), name)
	return err
}

func (h *host) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.alarmFD = -1
	_ = errors.Join(h.device.Close(), h.alarm.Close()) // Either may not have been opened.
}

// send passes on what the machine sends, until its device is closed.
func (h *host) send(links Links, began time.Time, hosts []*host) {
	out, buffer := outlet{latest: map[int]time.Duration{}}, make([]byte, mtu)
	for size, err := h.device.Read(buffer); err == nil; size, err = h.device.Read(buffer) {
		to := destination(buffer[:size])
		if to < 0 || to >= len(hosts) {
			continue
		}
		if due, ok := out.send(links, time.Since(began), to, size); ok {
			p, peer := packet{data: bytes.Clone(buffer[:size]), due: due}, hosts[to]
			if peer.mu.Lock(); peer.in.add(p) {
				peer.setAlarm(began)
			}
			peer.mu.Unlock()
		}
	}
}

// receive gives the machine each packet when it is due, until its alarm is closed.
func (h *host) receive(links Links, began time.Time) {
	var arrived [][]byte
	rings := make([]byte, 8)
	for _, err := h.alarm.Read(rings); err == nil; _, err = h.alarm.Read(rings) {
		h.mu.Lock()
		arrived = h.in.take(links, time.Since(began), arrived[:0])
		h.setAlarm(began)
		h.mu.Unlock()
		for _, data := range arrived {
			_, _ = h.device.Write(data) // A network may lose packets.
		}
	}
}

func (h *host) setAlarm(began time.Time) {
	if len(h.in.coming) > 0 {
		wait := max(h.in.coming[0].due-time.Since(began), 1)
		_ = unix.TimerfdSettime(h.alarmFD, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil) // It fails only once closed.
	}
}
