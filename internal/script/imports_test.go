package script

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestOnlyModulesThatAnImportNamesArePacked(t *testing.T) {
	folder := t.TempDir()
	write := func(name, text string) {
		path := filepath.Join(folder, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(path, []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range strings.Fields("config.py fit.py lab/__init__.py lab/config.py lab/tools.py lab/deep/slow.py") {
		write(name, "")
	}
	for source, want := range map[string]string{
		"from logging import config":                       "",
		"import logging.config":                            "",
		"import json as config":                            "",
		"import json; config = 1":                          "",
		"from fit import config":                           "fit.py",
		"import json, config; import fit":                  "config.py fit.py",
		"import fit\rimport config":                        "config.py fit.py",
		"import json, \\\r\n fit":                          "fit.py",
		"from lab import *":                                "lab/__init__.py",
		"from lab import (\n tools, # config\n)":           "lab/__init__.py lab/tools.py",
		"from lab.tools import config":                     "lab/__init__.py lab/tools.py",
		"import_module('.config', package='lab')":          "lab/__init__.py lab/config.py",
		"import_module(f'lab.{config}_model')":             "lab/__init__.py",
		"import_module(f'{__name__}.fit')":                 "fit.py",
		"import_module(os.getenv('SOLVER', 'fit'))":        "fit.py",
		"import_module('fit' if gpu else 'config')":        "config.py fit.py",
		"import_module('lab.' + 'tools')":                  "lab/__init__.py lab/tools.py",
		`import_module(f"lab.{'tools' if a else b}")`:      "lab/__init__.py lab/tools.py",
		"import_module('.'.join(['lab', 'deep', 'slow']))": "lab/__init__.py lab/deep/slow.py",
		"importlib.import_module('logging.config')":        "",
		"if True: import lab . tools as config, fit":       "fit.py lab/__init__.py lab/tools.py",
	} {
		write("main.py", source)
		b, err := Pack(filepath.Join(folder, "main.py"), nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		var names []string
		for _, file := range b.Manifest.Files[1:] {
			names = append(names, file.Name)
		}
		if slices.Sort(names); strings.Join(names, " ") != want {
			t.Errorf("%q packs %q, want %q", source, names, want)
		}
	}
}
