package usertext

import (
	"strings"
	"testing"
)

func TestFilesAsPeopleSaveThemReadAlike(t *testing.T) {
	for name, saved := range map[string]string{
		"plain":     "é\n\nb\n",
		"marked":    "\xef\xbb\xbfé\n\nb\n",
		"CRLF":      "é\r\n\r\nb\r\n",
		"CR":        "é\r\rb\r",
		"UTF-16 LE": "\xff\xfe\xe9\x00\r\x00\n\x00\n\x00b\x00\n\x00",
		"UTF-16 BE": "\xfe\xff\x00\xe9\x00\n\x00\n\x00b\x00\n",
	} {
		if text, err := Read(name, strings.NewReader(saved)); text != "é\n\nb\n" || err != nil {
			t.Errorf("%s reads as %q, %v", name, text, err)
		}
	}
}

func TestWhatIsNotUTF8IsRefusedWithItsLine(t *testing.T) {
	for saved, want := range map[string]string{
		"a\r\ncaf\xe9\r\n":              "f:2: the file is not UTF-8",
		"\xef\xbb\xbfcaf\xe9":           "f:1: the file is not UTF-8",
		"a\x00b\x00":                    "f:1: the file is not UTF-8",
		strings.Repeat("a", MaxBytes+1): "larger than 16 MiB",
	} {
		if _, err := Read("f", strings.NewReader(saved)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q gives %v", saved, err)
		}
	}
}
