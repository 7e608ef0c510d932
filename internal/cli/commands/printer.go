package commands

import (
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/internal/platform/format"
)

// printer writes a command's result as text or as JSON, and its progress to standard error.
type printer struct {
	command *cobra.Command
}

// newPrinter gives a command the flag --json.
func newPrinter(command *cobra.Command) *printer {
	// Gives scripts fields that they can parse. Off, as people read tables: set it in a script. Gain not measured (journal/cli.md).
	command.Flags().Bool("json", false, "print the result as JSON")
	return &printer{command}
}

// json reports whether the command has --json, and it is set.
func (p *printer) json() bool {
	set, _ := p.command.Flags().GetBool("json")
	return set
}

// result prints the command's outcome: the object with --json, and otherwise the text.
func (p *printer) result(object any, text string) error {
	if p.json() {
		return writeJSON(p.command.OutOrStdout(), object)
	}
	_, err := fmt.Fprintln(p.command.OutOrStdout(), strings.TrimSuffix(text, "\n"))
	return err
}

// note tells the user something that is not part of the result.
func (p *printer) note(format string, args ...any) {
	fmt.Fprintf(p.command.ErrOrStderr(), format+"\n", args...)
}

// progress returns a function that reports long work, and one that ends the
// report. A terminal gets one line that is redrawn; a log gets a line now and then.
func (p *printer) progress(unit string) (report func(done, total uint64), end func()) {
	return p.showProgress(func(done, total uint64) string {
		if total == 0 {
			return fmt.Sprintf("%d %s", done, unit)
		}
		return fmt.Sprintf("%d of %d %s (%d%%)", done, total, unit, 100*done/total)
	})
}

func (p *printer) showProgress(line func(done, total uint64) string) (report func(done, total uint64), end func()) {
	stderr := p.command.ErrOrStderr()
	pace, start, finish := 5*time.Second, "", "\n"
	if isTerminal(stderr) {
		pace, start, finish = 200*time.Millisecond, "\r\x1b[K", ""
	}
	last, wipe := time.Now(), ""
	report = func(done, total uint64) {
		if time.Since(last) < pace {
			return
		}
		last, wipe = time.Now(), start
		fmt.Fprint(stderr, start, line(done, total), finish)
	}
	return report, func() { fmt.Fprint(stderr, wipe) }
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// tame returns a writer for what another user's script may have printed. If w leads to a terminal, it escapes what would control that.
func tame(w, leadsTo io.Writer) io.Writer {
	if isTerminal(leadsTo) {
		return escaper{w}
	}
	return w
}

type escaper struct{ to io.Writer }

var controls = regexp.MustCompile(`[^\P{Cc}\t\n\r]`)

func (e escaper) Write(text []byte) (int, error) {
	_, err := e.to.Write(controls.ReplaceAllFunc(text, func(control []byte) []byte { return []byte(format.Text(string(control))) }))
	return len(text), err
}

func writeJSON(w io.Writer, object any) error {
	line, err := format.Marshal(object)
	if err == nil {
		_, err = fmt.Fprintln(w, format.JSONLine(line))
	}
	return err
}

// object builds a JSON object from keys and values in turn.
func object(pairs ...any) (o format.Object) {
	for i := 0; i < len(pairs); i += 2 {
		o = append(o, format.Field{Key: pairs[i].(string), Value: pairs[i+1]})
	}
	return o
}

// table aligns rows of values.
type table struct{ rows []string }

func newTable(headings ...any) *table {
	t := new(table)
	t.add(headings...)
	return t
}

func (t *table) add(values ...any) {
	cells := make([]string, len(values))
	for i, value := range values {
		cells[i] = cell(value)
	}
	t.rows = append(t.rows, strings.Join(cells, "\t"))
}

// detail adds a labelled value, unless it is empty. Each further line of a text gets a row of its own.
func (t *table) detail(label string, value any) {
	if text, ok := value.(string); ok {
		for line := range strings.Lines(text) {
			t.rows, label = append(t.rows, label+"\t"+format.Text(strings.TrimRight(line, "\r\n"))), ""
		}
	} else if cell(value) != "-" {
		t.add(label, value)
	}
}

func (t *table) String() string {
	var out strings.Builder
	aligned := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	for _, row := range t.rows {
		fmt.Fprintln(aligned, row)
	}
	_ = aligned.Flush() // A Builder cannot fail.
	return out.String()
}

// cell writes one value of a table. Nothing is "-".
func cell(value any) string {
	switch v := value.(type) {
	case *timestamppb.Timestamp:
		if v == nil {
			return "-"
		}
		return v.AsTime().Local().Format("2006-01-02T15:04:05.000-07:00")
	case time.Duration:
		return v.String()
	case []string, []uint64:
		var items []string
		for _, item := range reflect.ValueOf(v).Seq2() {
			items = append(items, format.Text(item.Interface()))
		}
		value = strings.Join(items, ", ")
	}
	if value == nil || value == "" {
		return "-"
	}
	return format.Text(value)
}

// nonZero lets a table show nothing for an id or count of 0.
func nonZero[N uint32 | uint64](n N) any {
	if n == 0 {
		return nil
	}
	return n
}
