package record

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/reprise-grid/reprise/internal/script/notebook"
)

// NoticesName is the telemetry that holds Notices. Each has all that the earlier ones had.
const NoticesName = Prefix + "notices"

// MaxNoticed bounds each list of Notices.
const MaxNoticed = 20

// Notices are what a job's status tells of its script, beyond what the grid knows.
type Notices struct {
	// Unrecorded names the files in its folders that it read, and that the record lacks. There may be more if the list is full.
	Unrecorded []string `json:"unrecorded,omitempty"`
	// HasUnnamed says that something read other such files after the script had started a program.
	HasUnnamed bool `json:"has_unnamed,omitempty"`
	// Repeated has the files outside its folders to which more than one start has added.
	Repeated []string `json:"repeated,omitempty"`
	// Unkept has files that it left on a runner, and that are no outputs. UnkeptOmitted counts the others.
	Unkept        []Unkept `json:"unkept,omitempty"`
	UnkeptOmitted int      `json:"unkept_omitted,omitempty"`
	// UnusedOutcomes counts those of the job that it continues which it did not borrow.
	UnusedOutcomes uint32 `json:"unused_outcomes,omitempty"`
	// Awaited says why the script cannot start yet.
	Awaited string `json:"awaited,omitempty"`
	// AtEnd says that they were read from the script's End.
	AtEnd bool `json:"-"`
}

// Unkept is a file or a folder, and the reason.
type Unkept struct {
	Name string `json:"name"`
	Why  string `json:"why"`
}

func (u Unkept) String() string {
	if notebook.Is(u.Name) {
		return fmt.Sprintf("the notebook %.300q was not kept: %.300s", u.Name, u.Why)
	}
	return fmt.Sprintf("its runner did not keep %.300q: %.300s", u.Name, u.Why)
}

// UnnamedWarning is that of HasUnnamed.
const UnnamedWarning = "a program that the script started may have read files in its folders that the record lacks, so a rerun may fail or differ; " +
	"to record a file that is no secret, give it with --input"

// UnrecordedWarning tells of files that the record lacks.
func UnrecordedWarning(names ...string) string {
	var quoted []string
	for _, name := range names[:min(len(names), MaxNoticed)] {
		quoted = append(quoted, strconv.Quote(fmt.Sprintf("%.300s", name)))
	}
	if len(names) >= MaxNoticed {
		quoted = append(quoted, "and perhaps more")
	}
	return fmt.Sprintf("the script read %s, which the record lacks, so a rerun may fail or differ; to record a file that is no secret, give it with --input",
		strings.Join(quoted, ", "))
}

// Warnings puts them into words, of a bounded size.
func (n *Notices) Warnings() (warnings []string) {
	if n.Awaited != "" {
		warnings = append(warnings, fmt.Sprintf("its runner waits, since %.500s", n.Awaited))
	}
	if len(n.Unrecorded) > 0 {
		warnings = append(warnings, UnrecordedWarning(n.Unrecorded...))
	}
	if n.HasUnnamed {
		warnings = append(warnings, UnnamedWarning)
	}
	for _, path := range n.Repeated[:min(len(n.Repeated), MaxNoticed)] {
		warnings = append(warnings, fmt.Sprintf("%.300q may have lines twice, as it lies outside the script's folders and a resume added to it again", path))
	}
	for _, each := range n.Unkept[:min(len(n.Unkept), MaxNoticed)] {
		warnings = append(warnings, each.String())
	}
	if n.UnkeptOmitted > 0 {
		warnings = append(warnings, fmt.Sprintf("its runner did not keep %d more files", n.UnkeptOmitted))
	}
	return warnings
}
