package script

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestOnlyAProgramIsPacked(t *testing.T) {
	const book = `{"cells": [{"cell_type": "code", "source": ["print(1)"]}], "nbformat": 4}`
	for _, c := range []struct{ name, source, refusal string }{
		{"explore.ipynb", "\uFEFF\r\n" + book, ""},
		{"old.ipynb", `{"worksheets": [{"cells": [{"cell_type": "code", "input": "1"}]}], "nbformat": 3}`, ""},
		{"explore.py", "\uFEFF\r\n" + book, "ends in .ipynb"},
		{"explore", book, "ends in .ipynb"},
		{"cut.IPYNB", book[:20], "broken in line 1"},
		{"merged.ipynb", "{\n<<<<<<< HEAD\n" + book[1:], "broken in line 2"},
		{"empty.ipynb", "", "broken"},
		{"script.ipynb", "print(1)", "broken"},
		{"list.ipynb", "[1]", `lacks "cells"`},
		{"other.ipynb", `{"nbformat": 4}`, `lacks "cells"`},
		{"later.ipynb", `{"cells": [], "nbformat": 5}`, "format 5"},
		{"odd.ipynb", `{"cells": [{"source": 1}], "nbformat": 4}`, "JSON number"},
		{"wide.ipynb", "\xff\xfe{\x00", "UTF-8"},
		{"julia.ipynb", `{"metadata": {"kernelspec": {"name": "julia-1.10"}}, ` + book[1:], `"julia"`},
		{"r.ipynb", `{"metadata": {"language_info": {"name": "R"}}, ` + book[1:], `for "r"`},
		{"conda.ipynb", `{"metadata": {"kernelspec": {"name": "lab-env", "language": "python"}}, ` + book[1:], ""},
		{"levels.py", "[1, 2]\n", "is data"},
		{"table.dat", "1,2.5\n3,-4e3\n", "is data"},
		{"table.csv", "a,b\n1,2\n", "is data"},
		{"bell.qasm", "qubit q;", "is a circuit"},
		{"job", "#!/bin/bash\npython fit.py\n", "another language"},
		{"fit.py", "\xff\xfep\x00", "UTF-16"},
		{"fit.py", "", ""},
		{"fit.py", `"""Has "cells"."""` + "\nprint(1)", ""},
		{"fit.py", "[print(n) for n in (1, 2)]", ""},
		{"fit.py", "#!/bin/sh\n''''exec python \"$0\" #'''\nprint(1)", ""},
		{"job.sh", "#!/usr/bin/env python3\nprint(1)", ""},
		{"fit", "print(1)", ""},
		{"fit", "#!/bin/sh\n'''exec' python \"$0\"\n' '''\nimport fit", ""},
		{"fit", "#!/opt/node/bin/py3\nfrom fit import main", ""},
		{"fit.py", "[\"cells\"]\nprint(1)", ""},
		{"scan.r", "def scan():\r\n  pass", ""},
		{"notes.qmd", "# Fit\n```{python}\nimport fit\n```", "is a document"},
	} {
		path := filepath.Join(t.TempDir(), c.name)
		if err := os.WriteFile(path, []byte(c.source), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Pack(path, nil, nil); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s with %q: got %v, want %q", c.name, c.source, err, c.refusal)
		}
	}
}

func TestWhatANotebookRunsIsPackedWithIt(t *testing.T) {
	book := func(code string) string {
		return fmt.Sprintf(`{"nbformat": 4, "cells": [{"cell_type": "code", "source": %q}]}`, code)
	}
	files := map[string]string{
		"main.ipynb":     book("%run ./01-setup.ipynb\n%run -i 'my tools.py' 3\n!python fit-all.py\n%run ../outside.py\n%run missing.ipynb\n# %run other.ipynb"),
		"01-setup.ipynb": book("import lab\n%run main.ipynb"),
		"my tools.py":    "", "fit-all.py": "", "lab.py": "", "other.ipynb": book(""), "../outside.py": "",
	}
	folder := t.TempDir()
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	b, err := Pack(filepath.Join(folder, "main.ipynb"), nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	var packed []string
	for _, each := range b.Manifest.Files {
		packed = append(packed, each.Name)
	}
	if slices.Sort(packed); !slices.Equal(packed, []string{"01-setup.ipynb", "fit-all.py", "lab.py", "main.ipynb", "my tools.py"}) {
		t.Errorf("packed %q", packed)
	}
}
