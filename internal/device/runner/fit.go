package runner

import (
	"errors"
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A command whose outcome would be lost, at its window's end or to the limit on size, is stopped as soon as
// that is plain. Streamed shots are kept whatever follows, so a streamed command runs if one shot fits.

// ResultRoom leaves space for the JSON around an outcome's entries.
const ResultRoom = model.MaxOutcome - 1<<17

// misfit words a refusal. Clients read its ending to split the command.
func misfit(fit int, cause string) error {
	if fit < 1 {
		return fmt.Errorf("%s; not one shot fits", cause)
	}
	return fmt.Errorf("%s; shots that fit: %d", cause, fit)
}

// TooLarge refuses a command whose outcome has room for only so many shots.
func TooLarge(fit int) error {
	return misfit(fit, fmt.Sprintf("the result would be over the limit of %d MiB unless streamed", model.MaxOutcome>>20))
}

// A command starts a little into its window, so advice leaves a tenth of that spare.
const advisedTenths = 9

// CheckLength refuses shots that take longer than the whole window, at so many seconds each.
func (t *Task) CheckLength(shots int, each float64) error {
	window := t.length.Seconds()
	if need := float64(shots) * each; need > window {
		fit := int(window/each) * advisedTenths / 10
		if each < window {
			fit = max(fit, 1)
		}
		return misfit(fit, fmt.Sprintf("the command needs %.7g s, and its window is %.7g s long", need, window))
	}
	return nil
}

// failIfOverlong names the cause when a command has had nearly all of a window, so that nobody tries it again as it is.
func (t *Task) failIfOverlong(now model.Time) {
	window, shots, waited := t.Command.Window, int(t.Shots.Load()), time.Duration(t.waited.Load())
	if now < window.End || waited < 0 || time.Duration(t.startAt-window.Start)+waited > t.length/10 || !t.Whole.Load() && shots > 0 {
		return
	}
	cause := fmt.Sprintf("the command needs more than its window of %.4g s", t.length.Seconds())
	if shots < 0 {
		t.finishAt(window.End-1, errors.New(cause))
	} else {
		t.finishAt(window.End-1, misfit(max(min(shots, 1), shots*advisedTenths/10), cause)) // The last may have finished too late.
	}
}
