package overview

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/reprise-grid/reprise/internal/core/model"
)

const (
	// Up to mostAlike lines of one kind are all shown.
	mostAlike = 3
	// A list names up to mostRuns numbers, or runs of them.
	mostRuns = 6
)

var (
	subjects = regexp.MustCompile(`\b(?:(?:journal|worker|agent|runner)-|lane )\d+`)
	// particulars are what lines of one kind differ in: lists of lanes or of workers, and numbers.
	particulars = regexp.MustCompile(`lanes? \d+(?:(?:, | to )\d+)*|\[[^\]]*\]|\d[\d.hms]*`)
)

// Fold keeps only the first of many lines that differ just in their numbers, and adds which nodes and lanes the rest name.
func Fold(lines []string) (folded []string) {
	var kinds []string
	alike := map[string][]string{}
	for _, line := range lines {
		kind := particulars.ReplaceAllString(line, "#")
		if alike[kind] = append(alike[kind], line); len(alike[kind]) == 1 {
			kinds = append(kinds, kind)
		}
	}
	for _, kind := range kinds {
		if lines := alike[kind]; len(lines) <= mostAlike {
			folded = append(folded, lines...)
		} else {
			folded = append(folded, fmt.Sprintf("%s (and %d more like it%s)", lines[0], len(lines)-1, furtherSubjects(lines)))
		}
	}
	return folded
}

func furtherSubjects(lines []string) string {
	first := subjects.FindAllString(lines[0], -1)
	named := slices.DeleteFunc(subjects.FindAllString(strings.Join(lines, "\n"), -1), func(name string) bool { return slices.Contains(first, name) })
	var lanes []uint32
	for _, name := range named {
		if lane, err := strconv.ParseUint(strings.TrimPrefix(name, "lane "), 10, 32); err == nil {
			lanes = append(lanes, uint32(lane))
		}
	}
	return strings.TrimSuffix(": "+strings.Trim(NodeList(named)+"; "+LaneList(lanes), "; "), ": ")
}

// LaneList writes "lane 1" or "lanes 1 to 4, 7", or nothing.
func LaneList(lanes []uint32) string {
	switch {
	case len(lanes) == 0:
		return ""
	case slices.Min(lanes) == slices.Max(lanes):
		return "lane " + runs(lanes)
	}
	return "lanes " + runs(lanes)
}

// NodeList writes "journal-2; worker-1 to 4, 7". It leaves out what names no node.
func NodeList(names []string) string {
	numbers := map[model.Role][]uint32{}
	for _, name := range names {
		if id, err := model.ParseNode(name); err == nil {
			numbers[id.Role()] = append(numbers[id.Role()], uint32(id.Number()))
		}
	}
	var lists []string
	for _, role := range slices.Sorted(maps.Keys(numbers)) {
		lists = append(lists, fmt.Sprint(role, "-", runs(numbers[role])))
	}
	return strings.Join(lists, "; ")
}

func runs(numbers []uint32) string {
	var parts []string
	for numbers = slices.Compact(slices.Sorted(slices.Values(numbers))); len(numbers) > 0; {
		if len(parts) == mostRuns {
			return fmt.Sprintf("%s and %d more", strings.Join(parts, ", "), len(numbers))
		}
		n := 1
		for n < len(numbers) && numbers[n] == numbers[0]+uint32(n) {
			n++
		}
		if n > 2 {
			parts, numbers = append(parts, fmt.Sprint(numbers[0], " to ", numbers[n-1])), numbers[n:]
		} else {
			parts, numbers = append(parts, fmt.Sprint(numbers[0])), numbers[1:]
		}
	}
	return strings.Join(parts, ", ")
}

func count(n int, noun string) string {
	if n == 1 {
		return "one " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
