package script

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyAProgramIsPacked(t *testing.T) {
	const book = `{"cells": [{"cell_type": "code", "source": ["print(1)"]}], "nbformat": 4}`
	for _, c := range []struct{ name, source, refusal string }{
		{"explore.ipynb", book, "nbconvert"},
		{"explore.py", "\uFEFF\r\n" + book, "nbconvert"},
		{"explore", book, "nbconvert"},
		{"cut.IPYNB", book[:20], "nbconvert"},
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
