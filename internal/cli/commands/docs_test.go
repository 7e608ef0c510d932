package commands

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// shownCommand matches a call of reprise at the start of a line of code, or of a span of it.
var shownCommand = regexp.MustCompile("(?m)(?:^ *(?:\\$ |\\./)?|`)reprise ([a-z][^`#&|\n]*)")

// unknownWords returns the subcommands and flags that a page shows and reprise lacks.
func unknownWords(page string) (unknown []string) {
	for _, match := range shownCommand.FindAllStringSubmatch(page, -1) {
		own, _, _ := strings.Cut(match[1], " -- ") // The rest is a script's.
		words := strings.Fields(own)
		command, rest, err := newRootCommand().Find(words)
		if err != nil || !command.HasParent() {
			unknown = append(unknown, words[0])
			continue
		}
		for _, word := range rest {
			if name, ok := strings.CutPrefix(word, "--"); ok && name != "" && name != "help" && command.Flag(name) == nil {
				unknown = append(unknown, command.Name()+" "+word)
			}
		}
	}
	return unknown
}

func TestTheManualShowsOnlyCommandsThatExist(t *testing.T) {
	if got := unknownWords("`reprise logs 1 --follow --colour`\n    $ reprise frob\n"); !slices.Equal(got, []string{"logs --colour", "frob"}) {
		t.Errorf("a page with two mistakes has %q", got)
	}
	pages, err := filepath.Glob("../../../docs/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatalf("no pages: %v", err)
	}
	for _, name := range append(pages, "../../../README.md", "../../../workloads/README.md", "../../lab/README.md") {
		page, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		if unknown := unknownWords(string(page)); unknown != nil {
			t.Errorf("%s shows %q", name, unknown)
		}
	}
}

// Help takes the first quoted words of a flag's description as the name of its value.
func TestNoFlagTakesAQuotedCommandForItsValue(t *testing.T) {
	for pending := []*cobra.Command{newRootCommand()}; len(pending) > 0; pending = append(pending[1:], pending[0].Commands()...) {
		pending[0].Flags().VisitAll(func(flag *pflag.Flag) {
			if value, _ := pflag.UnquoteUsage(flag); strings.HasPrefix(value, "reprise") {
				t.Errorf("the help of %s shows --%s %s", pending[0].CommandPath(), flag.Name, value)
			}
		})
	}
}

func TestHelpShowsOnlyCommandsThatExist(t *testing.T) {
	for pending := []*cobra.Command{newRootCommand()}; len(pending) > 0; pending = append(pending[1:], pending[0].Commands()...) {
		if unknown := unknownWords(pending[0].Long + "\n" + pending[0].Example); unknown != nil {
			t.Errorf("the help of %s shows %q", pending[0].CommandPath(), unknown)
		}
	}
}
