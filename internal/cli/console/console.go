// Package console reads a person's commands: from a terminal with editing and history, or else line by line.
package console

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"

	"golang.org/x/term"

	"github.com/reprise-grid/reprise/internal/platform/format"
)

// Console has one reader at a time. Its writers may be used meanwhile.
type Console struct {
	in, screen *os.File
	out        io.Writer
	lines      *bufio.Reader
	// editor is nil unless both files are a terminal.
	editor *term.Terminal
	// turn is held for a whole ReadLine. coming is set while a read is under way, which may be for an asker that has left.
	turn   sync.Mutex
	coming chan read

	mu sync.Mutex
	// cooked is the terminal's own state, while the editor has it.
	cooked *term.State
}

type read struct {
	line string
	err  error
}

// Open returns a console whose plain prompts go to out, which leads to the screen.
func Open(in, screen *os.File, out io.Writer) *Console {
	c := &Console{in: in, screen: screen, out: out, lines: bufio.NewReader(in)}
	if term.IsTerminal(int(in.Fd())) && term.IsTerminal(int(screen.Fd())) {
		c.editor = term.NewTerminal(keys{c.lines, screen}, "")
	}
	return c
}

// keys has Ctrl-C drop the line, as it does in a shell. The editor would end the input.
type keys struct {
	from *bufio.Reader
	io.Writer
}

func (k keys) Read(to []byte) (int, error) {
	const interrupt, toEndAndErase = 3, "\x05\x15"
	key, err := k.from.ReadByte()
	if err != nil {
		return 0, err
	} else if key == interrupt {
		return copy(to, toEndAndErase), nil
	}
	return copy(to, []byte{key}), nil
}

// ReadLine is that of script.Console.
func (c *Console) ReadLine(ctx context.Context, prompt string) (string, error) {
	c.turn.Lock()
	defer c.turn.Unlock()
	if prompt = format.Text(prompt); c.editor == nil {
		_, _ = io.WriteString(c.out, prompt) // The input may still say what to do.
	} else if err := c.edit(prompt); err != nil {
		return "", err
	}
	defer c.Close()
	if c.coming == nil {
		c.coming = make(chan read, 1)
		go func(to chan<- read) { to <- c.next() }(c.coming)
	}
	select {
	case got := <-c.coming:
		if c.coming = nil; c.editor == nil && !term.IsTerminal(int(c.in.Fd())) {
			_, _ = io.WriteString(c.out, format.Text(got.line)+"\n") // A terminal would have shown it.
		}
		return got.line, got.err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (c *Console) next() read {
	if c.editor != nil {
		line, err := c.editor.ReadLine()
		if errors.Is(err, term.ErrPasteIndicator) {
			err = nil
		} else if err != nil { // The editor would read the same key again.
			c.mu.Lock()
			defer c.mu.Unlock()
			history := c.editor.History
			c.editor = term.NewTerminal(keys{c.lines, c.screen}, "")
			c.editor.History = history
		}
		return read{line, err}
	}
	line, err := c.lines.ReadString('\n')
	if err != nil && line == "" {
		return read{err: io.ErrUnexpectedEOF}
	}
	return read{line: strings.TrimRight(strings.TrimPrefix(line, "\uFEFF"), "\r\n")}
}

func (c *Console) edit(prompt string) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if width, height, _ := term.GetSize(int(c.screen.Fd())); width > 0 {
		_ = c.editor.SetSize(width, height) // It fails only as the screen does.
	}
	c.editor.SetPrompt(prompt)
	c.cooked, err = term.MakeRaw(int(c.in.Fd()))
	return err
}

// Close leaves the terminal as it was found.
func (c *Console) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cooked != nil {
		_ = term.Restore(int(c.in.Fd()), c.cooked) // It may have hung up.
		c.cooked = nil
	}
}

// Above returns a writer whose text goes above a line that is being edited. screen is the file that w leads to.
func (c *Console) Above(w io.Writer, screen *os.File) io.Writer {
	if !term.IsTerminal(int(screen.Fd())) {
		return w
	}
	return above{c, w}
}

type above struct {
	*Console
	plain io.Writer
}

func (a above) Write(text []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.cooked != nil {
		return a.editor.Write(text)
	}
	return a.plain.Write(text)
}
