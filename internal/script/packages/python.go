package packages

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// pythonBound is one of PEP 440, less any suffix of its version.
	pythonBound = regexp.MustCompile(`(===?|[~!<>]=|[<>]) *(\d+(?:\.\d+)*)(\.\*)?`)
	release     = regexp.MustCompile(`\d+(?:\.\d+)*`)
)

// UnmetPython returns the requires-python of a script's block if a version of Python lies outside it, and otherwise "".
func UnmetPython(source, version string) string {
	blocks, _ := metadataOf(source) // Its submission has told of that.
	here := numbersOf(release.FindString(version))
	for _, block := range blocks {
		for _, bound := range pythonBound.FindAllStringSubmatch(block.Python, -1) {
			if !meets(here, bound[1], numbersOf(bound[2]), bound[3] != "") {
				return block.Python
			}
		}
	}
	return ""
}

func numbersOf(version string) (numbers []int) {
	for each := range strings.SplitSeq(version, ".") {
		n, _ := strconv.Atoi(each) // One that is too large becomes the largest.
		numbers = append(numbers, n)
	}
	return numbers
}

func meets(here []int, relation string, wanted []int, isPrefix bool) bool {
	order := func(parts int) int {
		first := func(numbers []int) []int { return slices.Concat(numbers, make([]int, parts))[:parts] }
		return slices.Compare(first(here), first(wanted))
	}
	sign := order(max(len(here), len(wanted)))
	if isPrefix {
		sign = order(len(wanted))
	}
	switch relation {
	case "~=":
		return sign >= 0 && order(len(wanted)-1) == 0
	case "!=":
		return sign != 0
	}
	return strings.Contains(relation, []string{"<", "=", ">"}[sign+1])
}
