package simulated

import (
	"fmt"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// A command whose outcome would be lost, at its window's end or to the limit on size, is stopped as soon as
// that is plain. Streamed shots are kept whatever follows, so a streamed command runs if one shot fits.

// resultRoom leaves space for the JSON around an outcome's entries.
const resultRoom = model.MaxOutcome - 1<<17

// misfit words a refusal. Clients read its ending to split the command.
func misfit(fit int, format string, args ...any) error {
	cause := fmt.Sprintf(format, args...)
	if fit < 1 {
		return fmt.Errorf("%s; not one shot fits", cause)
	}
	return fmt.Errorf("%s; shots that fit: %d", cause, fit)
}

func tooLarge(fit int) error {
	return misfit(fit, "the result would be over the limit of %d MiB unless streamed", model.MaxOutcome>>20)
}

func (t *task) windowLength() time.Duration {
	return time.Duration(t.command.Window.End - t.command.Window.Start)
}

// checkLength refuses shots that take longer than the whole window, at so many seconds each.
func (t *task) checkLength(shots int, each float64) error {
	window := t.windowLength().Seconds()
	if need := float64(shots) * each; need > window {
		return misfit(int(window/each), "the command needs %.4g s, and its window is %.4g s long", need, window)
	}
	return nil
}

// checkPace is for programs that take longer to simulate than the device's least time for a shot.
// It judges once, after a tenth of the window, and gives the rest the benefit of twice the speed.
func (t *task) checkPace() error {
	done := t.shots.Load()
	if done == 1 {
		t.firstShot = time.Now()
	}
	if t.paceChecked || done < 4 {
		return nil
	}
	elapsed := time.Since(t.firstShot)
	if t.paceChecked = elapsed >= t.windowLength()/10; !t.paceChecked {
		return nil
	}
	each := elapsed.Seconds() / float64(done-1)
	if t.checkLength(t.wanted, each/2) == nil {
		return nil
	}
	return t.checkLength(t.wanted, each)
}

// failIfOverlong names the cause when a command has had nearly all of a window, so that nobody tries it again as it is.
func (t *task) failIfOverlong(now model.Time) {
	window := t.command.Window
	if now < window.End || time.Duration(t.startAt-window.Start) > t.windowLength()/10 || !t.whole.Load() && t.shots.Load() > 0 {
		return
	}
	t.finishAt(window.End-1, misfit(int(t.shots.Load()), "the command needs more than its window of %.4g s", t.windowLength().Seconds()))
}

// tally counts a circuit's outcomes while they fit in a result.
type tally struct {
	counts       map[string]int // nil once they do not
	shots, bytes int
}

// add reports whether the counts still fit.
func (t *tally) add(bits string) bool {
	if t.counts == nil {
		return false
	}
	t.shots++
	t.counts[bits]++
	switch t.counts[bits] {
	case 1:
		t.bytes += len(bits) + len(`"":1,`)
	case 10, 100, 1000, 10_000, 100_000, 1_000_000:
		t.bytes++
	}
	if t.bytes > resultRoom {
		t.counts = nil
	}
	return t.counts != nil
}

// boundToOverflow reports whether outcomes so rarely repeat that so many shots will not fit.
func (t *tally) boundToOverflow(shots int) bool {
	const leastShots = 4096
	return t.shots >= leastShots && len(t.counts) == t.shots && int64(t.bytes)*int64(shots)/int64(t.shots) > resultRoom
}

// fit is how many shots are sure to fit.
func (t *tally) fit(bits string) int { return resultRoom / (len(bits) + len(`"":1,`)) }
