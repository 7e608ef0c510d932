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

// misfitError is a refusal. Clients read its ending to split the command.
type misfitError struct {
	fit   int
	cause string
}

func misfit(fit int, cause string) error { return misfitError{fit, cause} }

func (e misfitError) Error() string {
	if e.fit < 1 {
		return e.cause + "; not one shot fits"
	}
	return fmt.Sprintf("%s; shots that fit: %d", e.cause, e.fit)
}

// TooLarge refuses a command whose outcome has room for only so many shots.
func TooLarge(fit int) error {
	return misfit(fit, fmt.Sprintf("the result would be over the limit of %d MiB unless streamed", model.MaxOutcome>>20))
}

// A command starts a little into its window, so advice leaves a tenth of that spare.
const advisedTenths = 9

// worthSaving is the shortest rest of a window that is kept from a command which would use it up in vain.
const worthSaving = time.Second

// lateness returns how far into its window the command got its device, and whether it so has nearly all of that.
func (t *Task) lateness() (late time.Duration, slight bool) {
	late = time.Duration(t.startAt-t.window.Start) + max(time.Duration(t.waited.Load()), 0)
	return late, t.isSlight(late)
}

func (t *Task) isSlight(loss time.Duration) bool { return loss <= t.length/10 }

// room is the longest that the command, or its row, may need.
func (t *Task) room() time.Duration {
	if late, _ := t.lateness(); t.Command.MayEndEarly && (t.byRow.Load() || t.length-late >= worthSaving) {
		return t.length - late
	}
	return t.length
}

// LongestShot is the most seconds that [Task.CheckLength] accepts for so many shots.
func (t *Task) LongestShot(shots int) float64 {
	return t.room().Seconds() / float64(shots) / float64(t.rowsTogether.Load())
}

// CheckLength refuses shots that take longer than the command has room for, at so many seconds each. In a sweep they are each row's.
func (t *Task) CheckLength(shots int, each float64) error {
	each *= float64(t.rowsTogether.Load())
	need, window, room := float64(shots)*each, t.length.Seconds(), t.room().Seconds()
	if need <= room {
		return nil
	}
	fitting := func(seconds float64) int {
		if each >= seconds {
			return 0
		}
		return max(int(seconds/each)*advisedTenths/10, 1)
	}
	if need > window {
		return misfit(fitting(window), fmt.Sprintf("the command needs %.7g s, and its window is %.7g s long", need, window))
	}
	cause := fmt.Sprintf("the command needs %.7g s, and its window has %.3f s left", need, room)
	if _, slight := t.lateness(); !slight {
		// Another window would do, and programs that run commands until this one ends expect to hear just that.
		cause = model.NoTimeLeft + cause
	}
	return misfit(fitting(room), cause)
}

var errSpent = errors.New(model.NoTimeLeft + "an earlier command needed more time than was left")

// failIfOverlong names the cause when a command has had nearly all of a window, so that nobody tries it again as it is.
func (t *Task) failIfOverlong(now model.Time) {
	window, shots := t.window, int(t.Shots.Load())
	late, _ := t.lateness()
	if now < window.End || t.Shared.Load() || t.waited.Load() < 0 || !t.isSlight(late+t.StoodStill()) || !t.Whole.Load() && shots > 0 {
		return
	}
	cause := fmt.Sprintf("the command needs more than its window of %.4g s", t.length.Seconds())
	if shots < 0 {
		t.finishAt(window.End-1, errors.New(cause))
	} else {
		shots /= int(t.rowsTogether.Load())
		t.finishAt(window.End-1, misfit(max(min(shots, 1), shots*advisedTenths/10), cause)) // The last may have finished too late.
	}
}
