package search

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Lacks reports whether a field lies in a part of a job that a list has left out for its size.
func Lacks(job *reprisev1.Job, field string) bool {
	root := rootOf(field)
	return root == "args" && job.ArgsOmitted || root == "result" && job.ResultOmitted
}

// Show returns, as text, a job's different values of a field that lists do not show by themselves.
func Show(job *reprisev1.Job, field string, settings map[uint64]string) (texts []string, _ error) {
	add := func(text string) {
		if !slices.Contains(texts, text) {
			texts = append(texts, text)
		}
	}
	visit := func(node gjson.Result) {
		if node.Type == gjson.String {
			node.Raw = node.Str
		}
		add(node.Raw)
	}
	switch root := rootOf(field); {
	case strings.HasPrefix(field, "tags."):
		add(job.GetSpec().GetTags()[field[len("tags."):]])
	case root == "args" || root == "result":
		find(field, root, document(job, root), visit)
	case root == "settings":
		for _, use := range job.Devices {
			find(field, root, gjson.Parse(settings[use.SettingsId]), visit)
		}
	case field == deviceField:
		for _, use := range job.Devices {
			add(use.Device)
		}
	default:
		return nil, fmt.Errorf("%q cannot be shown; use tags.NAME, args.NAME, result, result.NAME, device or settings.NAME", field)
	}
	return texts, nil
}
