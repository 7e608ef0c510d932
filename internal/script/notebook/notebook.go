// Package notebook reads the code of a Jupyter notebook, and builds its executed copy.
//
// The cells themselves run in python/src/reprise/_script/notebook.py. journal/notebooks.md has the reasons.
package notebook

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strings"
	"unicode/utf8"
)

const ending = ".ipynb"

// Is reports whether a file's name is a notebook's.
func Is(name string) bool { return strings.EqualFold(path.Ext(name), ending) }

// CopyName returns the name of a notebook's executed copy.
func CopyName(name string) string {
	return strings.TrimSuffix(name, path.Ext(name)) + ".executed" + ending
}

// text is stored whole, or as a list of lines.
type text string

func (t *text) UnmarshalJSON(data []byte) error {
	var lines []string
	if json.Unmarshal(data, &lines) != nil {
		return json.Unmarshal(data, (*string)(t))
	}
	*t = text(strings.Join(lines, ""))
	return nil
}

// savedCell has its code as Input before format 4.
type savedCell struct {
	Type          string `json:"cell_type"`
	Source, Input text
}

// saved is a notebook of any format. Before the fourth, the cells lie in Worksheets.
type saved struct {
	Format     int `json:"nbformat"`
	Cells      []savedCell
	Worksheets []struct{ Cells []savedCell }
	Metadata   struct {
		Kernelspec   struct{ Name, Language string }
		LanguageInfo struct{ Name string } `json:"language_info"`
	}
}

// CodeOf returns the Code of a notebook, and any other file as it is.
func CodeOf(name string, content []byte) (string, error) {
	if !Is(name) {
		return string(content), nil
	}
	return Code(content)
}

// Code returns a notebook's code cells as one text, in which each follows a line such as "# In[2]".
// The error says why the notebook cannot be run.
func Code(content []byte) (string, error) {
	book, err := read(bytes.TrimPrefix(content, []byte("\uFEFF")))
	if err != nil {
		return "", err
	}
	for _, sheet := range book.Worksheets {
		book.Cells = append(book.Cells, sheet.Cells...)
	}
	var cells []string
	for _, each := range book.Cells {
		if code := string(cmp.Or(each.Source, each.Input)); each.Type == "code" && strings.TrimSpace(code) != "" {
			cells = append(cells, fmt.Sprintf("# In[%d]\n%s\n", len(cells)+1, strings.TrimSuffix(code, "\n")))
		}
	}
	return strings.Join(cells, "\n"), nil
}

func read(content []byte) (book saved, err error) {
	if !utf8.Valid(content) {
		return book, errors.New("it is not in UTF-8; save it again from Jupyter")
	}
	err = json.Unmarshal(content, &book)
	if broken, is := errors.AsType[*json.SyntaxError](err); is {
		return book, fmt.Errorf("its JSON is broken in line %d (%w), as after a failed save or merge", bytes.Count(content[:max(broken.Offset-1, 0)], []byte("\n"))+1, err)
	} else if wrong, is := errors.AsType[*json.UnmarshalTypeError](err); is && wrong.Field != "" {
		return book, fmt.Errorf("it has a JSON %s as its %s", wrong.Value, strings.ToLower(wrong.Field))
	}
	kernel := book.Metadata.Kernelspec
	switch language := strings.ToLower(cmp.Or(kernel.Language, book.Metadata.LanguageInfo.Name, languageOf(kernel.Name))); {
	case err != nil || book.Format == 0 || book.Cells == nil && book.Worksheets == nil:
		return book, errors.New(`it lacks "cells" or "nbformat"`)
	case book.Format != 3 && book.Format != 4:
		return book, fmt.Errorf("it has format %d, and not 3 or 4", book.Format)
	case !strings.Contains(language, "python"):
		return book, fmt.Errorf("its kernel is for %.40q, and not for Python", language)
	}
	return book, nil
}

// languageOf knows the usual kernels of other languages. One for Python may have any name.
func languageOf(kernel string) string {
	switch name, _, _ := strings.Cut(kernel, "-"); name {
	case "ir":
		return "r"
	case "julia", "bash", "octave", "matlab", "sagemath":
		return name
	}
	return "python"
}
