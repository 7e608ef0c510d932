package commands

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/internal/platform/replace"
	"github.com/reprise-grid/reprise/internal/platform/usertext"
)

// maxInputBytes is above every limit of the cluster, which gives the exact one.
const maxInputBytes = usertext.MaxBytes

// openInput opens a file, or standard input for "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

// readInput returns an input's bytes.
func readInput(command *cobra.Command, path string) ([]byte, error) {
	in, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	content, err := io.ReadAll(io.LimitReader(in, maxInputBytes+1))
	if len(content) > maxInputBytes {
		return nil, fmt.Errorf("%s is larger than %d MiB, which no request may be", path, maxInputBytes>>20)
	}
	return content, err
}

// readText returns an input's text.
func readText(command *cobra.Command, path string) (string, error) {
	in, err := openInput(command, path)
	if err != nil {
		return "", err
	}
	defer in.Close()
	return usertext.Read(path, in)
}

// outputFile is the pair of flags that name a file to write.
type outputFile struct {
	path  string
	force bool
}

func (o *outputFile) addFlags(command *cobra.Command, usage string) {
	command.Flags().StringVarP(&o.path, "out", "o", "", usage)
	// Saves removing the old file. Off, so that a mistyped name destroys nothing: set it to refresh a file on purpose. Gain not measured,
	// and no journal entry covers it.
	command.Flags().BoolVar(&o.force, "force", false, "replace the file if it exists")
}

// write makes the file appear whole or not at all, readable only by its owner.
func (o *outputFile) write(fill func(*os.File) error) error {
	if info, err := os.Stat(o.path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; give --out a file's name", o.path)
	} else if err == nil && info.Size() > 0 && !o.force {
		return fmt.Errorf("%s exists; choose another name, or replace it with --force", o.path)
	}
	return replace.Stream(replace.Target(o.path), fill)
}

// assignment splits NAME=VALUE.
func assignment(text string) (name, value string, err error) {
	name, value, found := strings.Cut(text, "=")
	if !found || name == "" {
		return "", "", fmt.Errorf("%q is not of the form NAME=VALUE", text)
	}
	return name, value, nil
}
