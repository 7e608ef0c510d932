// Command play writes the marks of every tape in a folder. Given one tape, it prints that tape's records.
package main

import (
	"log"
	"os"
	"path/filepath"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/tape"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	if strings.HasSuffix(os.Args[1], tape.Suffix) {
		must(tape.Play(must(os.ReadFile(os.Args[1])), tape.Manner{Log: os.Stdout}))
		return
	}
	for _, path := range must(filepath.Glob(filepath.Join(os.Args[1], "*", "*"+tape.Suffix))) {
		marks := must(tape.EncodeMarks(must(tape.Play(must(os.ReadFile(path)), tape.Manner{}))))
		must(0, os.WriteFile(strings.TrimSuffix(path, tape.Suffix)+tape.MarksSuffix, marks, 0o644))
	}
}
