package catalog

import (
	"math/rand/v2"
	"time"
)

const (
	// Changes are due to be stored once there are maxUnsaved of them or maxUnsavedBytes, or saveEvery after the last time.
	maxUnsaved      = 16384
	maxUnsavedBytes = 16 << 20
	saveEvery       = 30 * time.Second
	// A save of largeSave changes or more is put off for up to longestPutOff, while the unsaved are within putOffTimes those bounds.
	largeSave, putOffTimes = 4096, 3
	longestPutOff          = 8 * time.Second
)

// These methods are called with the lock held.

func (c *Catalog) unsaved() int { return len(c.store.jobs) + len(c.store.faults) }

func (c *Catalog) exceeds(times int) bool {
	return c.unsaved() >= times*maxUnsaved || c.store.bulkBytes >= times*maxUnsavedBytes
}

func (c *Catalog) saveWanted() bool { return c.saved < c.wanted && c.wanted <= c.seal.Epoch }

func (c *Catalog) saveDue() bool {
	return c.seal.Epoch > 0 && (c.exceeds(1) || c.saveWanted() || time.Since(c.savedAt) >= saveEvery)
}

// putsOffSave reports whether a save is to wait though it is due. A burst of jobs makes it due at every replica, just when cores are short.
func (c *Catalog) putsOffSave() bool {
	if !c.saveDue() || c.saveWanted() || c.unsaved() < largeSave || c.exceeds(putOffTimes) {
		return false
	} else if c.putOffTo.IsZero() {
		c.putOffTo = time.Now().Add(rand.N(longestPutOff))
	}
	return time.Now().Before(c.putOffTo)
}

// saveIfDue gives up the lock while it writes, since submissions wait for answers.
func (c *Catalog) saveIfDue() error {
	if !c.saveDue() {
		return nil
	}
	c.savedAt, c.putOffTo, c.busy = time.Now(), time.Time{}, true
	c.mu.Unlock()
	err := c.store.save(c.seal)
	c.mu.Lock()
	if c.busy = false; err == nil {
		c.store.forgetSaved()
		c.saved = c.seal.Epoch
	}
	c.wake()
	return err
}
