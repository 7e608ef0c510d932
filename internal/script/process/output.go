package process

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"syscall"
)

// frameMark begins output that names its strand. The lengths of the name and the text follow, in two bytes each, and then both.
// A frame is written at once. python/src/reprise/_script/output.py writes them.
const frameMark = "\x00\xffreprise"

const (
	frameHeader = len(frameMark) + 4
	// No pipe holds more than pipeBytes, unless its writer asks for that.
	pipeBytes = 1 << 20
)

// output passes on what a script's processes write.
type output struct {
	host    Host
	pipes   [2]pipe
	readers sync.WaitGroup

	mu     sync.Mutex
	buffer []byte
}

type pipe struct {
	stream         string
	reader, writer *os.File
	raw            syscall.RawConn
}

func openOutput(host Host) (*output, error) {
	o := &output{host: host, buffer: make([]byte, pipeBytes), pipes: [2]pipe{{stream: "stdout"}, {stream: "stderr"}}}
	for i := range o.pipes {
		p := &o.pipes[i]
		var err error
		if p.reader, p.writer, err = os.Pipe(); err == nil {
			p.raw, err = p.reader.SyscallConn()
		}
		if err != nil {
			o.close()
			return nil, err
		}
		o.readers.Go(func() {
			for p.raw.Read(func(fd uintptr) bool { return o.read(p.stream, fd) }) == nil {
			}
		})
	}
	return o, nil
}

// read empties a pipe without waiting, and reports whether it held anything. So it never ends inside a frame.
func (o *output) read(stream string, fd uintptr) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, _ := syscall.Read(int(fd), o.buffer) // An empty pipe is an error.
	for rest := o.buffer[:max(n, 0)]; len(rest) > 0; {
		var strand, text []byte
		strand, text, rest = cutFrame(rest)
		o.host.Print(stream, string(strand), text)
	}
	return n > 0
}

// cutFrame takes the first frame, or the text before it.
func cutFrame(data []byte) (strand, text, rest []byte) {
	if len(data) >= frameHeader && bytes.HasPrefix(data, []byte(frameMark)) {
		middle := frameHeader + int(binary.BigEndian.Uint16(data[frameHeader-4:]))
		if end := middle + int(binary.BigEndian.Uint16(data[frameHeader-2:])); end <= len(data) {
			return data[frameHeader:middle], data[middle:end], data[end:]
		}
	}
	if next := bytes.Index(data[1:], []byte(frameMark)); next >= 0 {
		return nil, data[:next+1], data[next+1:]
	}
	return nil, data, nil
}

// drain returns once the host has all that has been written.
func (o *output) drain() {
	for _, p := range o.pipes {
		if p.raw != nil {
			_ = p.raw.Control(func(fd uintptr) { o.read(p.stream, fd) }) // A closed pipe has nothing more.
		}
	}
}

// close does not wait for the pipes' ends, which a process that has left the group could put off for ever.
func (o *output) close() {
	o.drain()
	for _, p := range o.pipes {
		_ = errors.Join(p.reader.Close(), p.writer.Close()) // Nothing is left to lose.
	}
	o.readers.Wait()
}
