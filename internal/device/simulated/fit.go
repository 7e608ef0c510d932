package simulated

import "time"

// checkPace is for programs that take longer to simulate than the device's least time for a shot.
// It judges once, after a tenth of the window, and gives the rest the benefit of twice the speed.
func (t *task) checkPace() error {
	done := t.Shots.Load()
	if done == 1 {
		t.firstShot = time.Now()
	}
	if t.paceChecked || done < 4 {
		return nil
	}
	elapsed := time.Since(t.firstShot) - t.StoodStill()
	if t.paceChecked = elapsed >= t.WindowLength()/10; !t.paceChecked {
		return nil
	}
	each := elapsed.Seconds() / float64(done-1)
	if t.CheckLength(t.wanted, each/2) == nil {
		return nil
	}
	return t.CheckLength(t.wanted, each)
}
