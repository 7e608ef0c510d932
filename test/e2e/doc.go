// Package e2e holds tests that build the reprise binary and use it as a user
// does: through its arguments, files, output and exit code alone.
package e2e
