package record

import (
	"io"
	"os"
	"strings"
	"syscall"
)

const (
	// Once a record that is read has heldBytes of answers in memory, those of over shortAnswer go to a temporary file.
	heldBytes, shortAnswer = 16 << 20, 512
	// That leaves sparedBytes of its disk free.
	sparedBytes = 1 << 30
	// An entry takes about entryBytes beside its texts, with its places in a resume's indexes.
	entryBytes = 512
)

// aside keeps a long record's answers out of memory, which a runner shares between researchers. Its file has no name, and the collector closes it.
type aside struct {
	file       *os.File
	held, size int64
}

// take moves an entry's answer to the file. One that the disk will not take stays, and so does a refusal.
func (a *aside) take(e *Entry) {
	size := int64(len(e.Answer))
	if a == nil || !e.mayGoAside() {
		return
	} else if a.held += size; a.held <= heldBytes || size <= shortAnswer || !a.hasRoom() {
		return
	}
	if _, err := a.file.WriteAt([]byte(e.Answer), a.size); err == nil {
		e.Answer, e.aside = "", io.NewSectionReader(a.file, a.size, size)
		a.size += size
	}
}

func (e *Entry) mayGoAside() bool {
	return (e.Op == OpStep || e.Op == OpCall || e.Op == OpReceive) && !strings.HasPrefix(e.Answer, `{"refused":`)
}

// Weight is about how many bytes of memory the entry takes in a long record that has been read.
func (e *Entry) Weight() int64 {
	answer := len(e.Answer)
	if e.aside != nil || answer > shortAnswer && e.mayGoAside() {
		answer = 0
	}
	return int64(entryBytes + len(e.Strand) + len(e.Op) + len(e.Ask) + len(e.Hash) + len(e.Line) + answer)
}

func (a *aside) hasRoom() bool {
	if a.file == nil {
		file, err := os.CreateTemp("", "reprise-record-")
		if err != nil {
			return false
		}
		a.file = file
		_ = os.Remove(file.Name()) // At worst it stays among the temporary files.
	}
	var room syscall.Statfs_t
	return syscall.Fstatfs(int(a.file.Fd()), &room) == nil && room.Bavail*uint64(room.Bsize) > sparedBytes
}

// Logged returns the answer that the log has for the entry, which is empty if that is in an AnswerFile.
func (e *Entry) Logged() ([]byte, error) {
	if e.aside == nil {
		return []byte(e.Answer), nil
	}
	answer := make([]byte, e.aside.Size())
	_, err := e.aside.ReadAt(answer, 0)
	return answer, err
}
