// Package grid is the state machine of the control lane: it admits and plans jobs, hands
// out device time and runners, and decides how far each fault reaches. It is pure.
//
// The caller gives it the lane's committed inputs in order. Apply only buffers
// an input; Seal makes the epoch's inputs take effect at the seal's time, and
// returns what was decided. A caller in a hurry for the decisions calls its two
// halves, Decide and Report. Save and BeginSave are called between a Seal and the next Apply.
// Input that makes no sense is logged as a rejection.
//
// # Blind state and the overlay
//
// Containment rests on one rule. The state has two layers:
//
//   - Blind state is a function of submissions, requests and time alone: ids,
//     links, groups, quotas, the calendar and spare time of every device, who holds which
//     window, the queue and the use that orders it, and which parts have ended.
//   - The overlay is what faults add: devices that are down, windows that are
//     revoked or withheld, jobs that are being terminated, and scopes.
//
// Blind state never reads the overlay. A fault chooses its scope from blind
// state only, so faults are independent of each other, and the overlay changes
// what a job is told only after that job has been logged in the fault's scope.
// Fields of the overlay are marked as such.
package grid
