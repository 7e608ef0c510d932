package vm

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestRecordSources turns the programs of this package's tests into jobs, in the folder $PROGRAMS.
func TestRecordSources(t *testing.T) {
	const (
		standIns = `def note(x): emit("note", repr(x))
def pack(x): return json.decode(json.encode(x))
def copy(x): return x
def post(x): send(me(), x); return recv()
`
		passing  = "def wait(x = None): return x\n"
		blocking = "def wait(x = None): recv(timeout = 0); return x\n"
		main     = "\ndef main(args):\n  spawn(body, supervisor = supervisor(restarts = 0))\n  recv()\n"
	)
	write := func(name, header, source string) {
		if source = strings.Replace(source, "def main():", "def body():", 1); !strings.Contains(source, "def body():") {
			source += "\ndef body(): pass"
		}
		path := filepath.Join(os.Getenv("PROGRAMS"), name+".star")
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(header+standIns+source+main), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	// The first line uses up the fuel that a job starts with, so that checkpoints fall in mid-step.
	stepped := func(fuel int) string {
		return fmt.Sprintf("# spec: millicores: 1\n# epochs: 60 of %dus\nmix(0, %d)\n", fuel, 3_000_000/fuelMix)
	}
	for i, source := range languagePrograms(t) {
		write(fmt.Sprintf("language/manual%d", i), stepped(300)+passing, strings.ReplaceAll(source, "\n\n", "\n")+"\n")
	}
	later, _ := filepath.Glob("testdata/semantics*.star")
	for _, file := range later {
		for i, source := range strings.Split(string(must(os.ReadFile(file))), "---\n") {
			write(fmt.Sprintf("language/%s-%d", strings.TrimSuffix(filepath.Base(file), ".star"), i), stepped(3000)+passing, sameSource+"\n"+source)
		}
	}
	for seed := range uint64(150) {
		write(fmt.Sprintf("language/generated%d", seed), stepped(2500)+blocking, generateProgram(seed))
	}
	var params []string
	for i := range maxParams {
		params = append(params, fmt.Sprint("p", i))
	}
	write("language/widest", "", fmt.Sprintf("def f(%s): return p254\nnote(f(%s1))\n", strings.Join(params, ", "), strings.Repeat("0, ", maxParams-1)))
	posts := regexp.MustCompile(`(?m)(\w) = post\((?:x = )?(.*)\)$`)
	for seed := range uint64(30) {
		write(fmt.Sprintf("language/reuse%d", seed), stepped(2000)+blocking, posts.ReplaceAllString(reuseProgram(seed), "send(me(), $2); $1 = recv()"))
	}
	for _, c := range runaways {
		if c.want == outOfFuel {
			continue
		}
		folder := "language"
		if c.want == CodeCost || strings.Contains(c.name, "DAG") || strings.HasPrefix(c.name, "growing") {
			folder = "heavy"
		}
		source := "def body():\n  " + strings.ReplaceAll(strings.ReplaceAll(c.source, "pack(", "post("), "\n", "\n  ")
		write(folder+"/runaway-"+strings.ReplaceAll(c.name, " ", "-"), "# spec: memory_mib: 3 millicores: 5\n# epochs: 4 of 1s\n"+passing, source)
	}
}
