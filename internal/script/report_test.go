package script

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/script/record"
)

func TestARerunComparesStandardErrorButForTimesAndFolders(t *testing.T) {
	linesOf := func(text string) []record.Line { return []record.Line{{Stream: record.Stderr, Text: text}} }
	r := &record.Record{
		Job: &reprisev1.Job{}, End: new(record.End), Environments: []record.Environment{{Folder: "/home/a b"}},
		Output: linesOf("12:00:00 /home/a b/fit.py:3 /usr/lib/x.py: energy 1/2\n"),
	}
	for text, differs := range map[string]bool{
		"13:30:01 /tmp/r/fit.py:3 /opt/x.py: energy 1/2\n":     false,
		"12:00:00 /tmp/r/fit.py:3 /usr/lib/x.py: energy 1/3\n": true,
		"": true,
	} {
		if said := (&Outcome{Output: linesOf(text), folder: "/tmp/r"}).differs(r); said != "" != differs {
			t.Errorf("for %q, it says %q", text, said)
		}
	}
}

func TestARerunComparesItsErrorButForTheScriptsFolder(t *testing.T) {
	r := &record.Record{
		Job: &reprisev1.Job{}, End: &record.End{Error: "FileNotFoundError: '/home/a b/data.csv'"}, Environments: []record.Environment{{Folder: "/home/a b"}},
	}
	for text, differs := range map[string]bool{
		"FileNotFoundError: '/tmp/r/data.csv'":  false,
		"FileNotFoundError: '/tmp/r/other.csv'": true,
		"FileNotFoundError: '/opt/data.csv'":    true,
	} {
		if said := (&Outcome{Error: text, folder: "/tmp/r"}).differs(r); said != "" != differs {
			t.Errorf("for %q, it says %q", text, said)
		}
	}
}

func TestARerunPassesOverProcessIDsAndIdleWorkersInStandardError(t *testing.T) {
	linesOf := func(text string) []record.Line { return []record.Line{{Stream: record.Stderr, Text: text}} }
	r := &record.Record{Job: &reprisev1.Job{}, End: new(record.End), Output: linesOf("[4711] found 3 of 500, pid=8\n")}
	r.Output = append(r.Output, record.Line{Place: record.Place{Strand: "main/pool:worker.1"}, Stream: record.Stderr, Text: "BrokenPipeError\n"})
	for text, differs := range map[string]bool{
		"[9000] found 3 of 500, pid=9\n": false,
		"[2] found 3 of 500, pid=8\n":    false,
		"[9001] found 3 of 500, pid=8\n": true,
		"[2] found 2 of 500, pid=8\n":    true,
		"[9000] found 3 of 501, pid=8\n": true,
	} {
		if said := (&Outcome{Output: linesOf(text), processes: []int{2, 9000}}).differs(r); said != "" != differs {
			t.Errorf("for %q, it says %q", text, said)
		}
	}
}
