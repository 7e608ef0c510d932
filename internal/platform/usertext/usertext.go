// Package usertext reads the files that people write: programs, circuits, arguments, workloads and settings.
package usertext

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxBytes bounds every kind of file. Some have a lower limit of their own.
const MaxBytes = 16 << 20

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Clean returns text without a byte-order mark, and with every line ended by "\n". It is for text that did not come from Read.
func Clean(text string) string { return lineEnds.Replace(strings.TrimPrefix(text, "\ufeff")) }

// Read returns text that is UTF-8, or UTF-16 with a byte-order mark, as Clean UTF-8.
// It refuses all else, by that name.
func Read(name string, from io.Reader) (string, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(from, unicode.BOMOverride(transform.Nop)), MaxBytes+1))
	if err != nil {
		return "", err
	} else if len(content) > MaxBytes {
		return "", fmt.Errorf("%s is larger than %d MiB, which no text may be", name, MaxBytes>>20)
	}
	text, number := Clean(string(content)), 0
	for line := range strings.Lines(text) {
		if number++; !utf8.ValidString(line) || strings.Contains(line, "\x00") {
			return "", fmt.Errorf("%s:%d: the file is not UTF-8 text; save it as UTF-8", name, number)
		}
	}
	return text, nil
}

// ReadFile is Read for the file at a path.
func ReadFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return Read(path, file)
}

// Append adds text to a file that Read takes, in that file's own encoding, and syncs it.
func Append(path, text string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	var mark [2]byte
	_, _ = file.ReadAt(mark[:], 0) // A shorter file has none.
	if order, wide := map[string]unicode.Endianness{"\xff\xfe": unicode.LittleEndian, "\xfe\xff": unicode.BigEndian}[string(mark[:])]; wide {
		text, err = unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(text)
	}
	if err == nil {
		err = appendWhole(file, text)
	}
	return errors.Join(err, file.Close())
}

// appendWhole takes back the part that a full disk had room for.
func appendWhole(file *os.File, text string) error {
	before, err := file.Stat()
	if err != nil {
		return err
	}
	if _, err = file.WriteString(text); err == nil {
		err = file.Sync()
	}
	if err != nil {
		return errors.Join(err, file.Truncate(before.Size()), file.Sync())
	}
	return nil
}
