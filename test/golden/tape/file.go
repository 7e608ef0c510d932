package tape

import (
	"bytes"
	"encoding/binary"
)

// A corpus holds NAME.tape, the packed inputs, and NAME.marks, what the release made of them.
const (
	Suffix      = ".tape"
	MarksSuffix = ".marks"
)

// EncodeMarks returns the contents of a marks file.
func EncodeMarks(marks []Mark) ([]byte, error) { return binary.Append(nil, binary.LittleEndian, marks) }

// DecodeMarks is the inverse of EncodeMarks.
func DecodeMarks(data []byte) ([]Mark, error) {
	marks := make([]Mark, len(data)/binary.Size(Mark{}))
	return marks, binary.Read(bytes.NewReader(data), binary.LittleEndian, marks)
}
