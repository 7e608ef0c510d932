package tape

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// A corpus holds NAME.tape, the packed inputs, and NAME.marks, what the release made of them.
const (
	Suffix      = ".tape"
	MarksSuffix = ".marks"
)

// Tape is one entry of a corpus.
type Tape struct {
	Name   string
	Inputs []byte
	Marks  []Mark
}

// Heavy reports whether the tape reaches one of the large limits, and so takes long.
func (t Tape) Heavy() bool { return strings.HasPrefix(t.Name, "heavy/") }

// EncodeMarks returns the contents of a marks file.
func EncodeMarks(marks []Mark) ([]byte, error) { return binary.Append(nil, binary.LittleEndian, marks) }

// ReadCorpus reads a .tar.zst whose files are in order of name.
func ReadCorpus(file string) (tapes []Tape, err error) {
	packed, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	var marks []Mark
	for files := tar.NewReader(decompressor); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return tapes, nil
		} else if err != nil {
			return nil, err
		}
		data := make([]byte, header.Size)
		if _, err := io.ReadFull(files, data); err != nil {
			return nil, err
		}
		switch path.Ext(header.Name) {
		case MarksSuffix:
			marks = make([]Mark, len(data)/binary.Size(Mark{}))
			if _, err := binary.Decode(data, binary.LittleEndian, marks); err != nil {
				return nil, err
			}
		case Suffix:
			tapes = append(tapes, Tape{strings.TrimSuffix(header.Name, Suffix), data, marks})
		}
	}
}

// Check plays the tape, and describes the first epoch that the release played otherwise.
func (t Tape) Check(manner Manner) error {
	got, err := Play(t.Inputs, manner)
	if err != nil {
		return fmt.Errorf("%s: %w", t.Name, err)
	}
	for i, want := range t.Marks {
		switch {
		case i == len(got) || got[i].Epoch != want.Epoch || got[i].Records != want.Records:
			return fmt.Errorf("%s: by epoch %d, the records or decisions differ from the release's", t.Name, want.Epoch)
		case got[i].State != want.State:
			return fmt.Errorf("%s: the checkpoint of epoch %d differs from the release's, in its layout or in the fuel or memory used", t.Name, want.Epoch)
		}
	}
	if len(got) > len(t.Marks) {
		return fmt.Errorf("%s: the release wrote nothing in epoch %d", t.Name, got[len(t.Marks)].Epoch)
	}
	return nil
}
