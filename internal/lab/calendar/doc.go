// Package calendar holds the tests that use the calendar as researchers do: with the real grid and cells,
// windows of hours, and days of logical time. TestSeason is the measurement that docs/performance.md reports.
package calendar
