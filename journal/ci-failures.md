# Failures of the tests on real clocks

The aim is five passes in a row, uncached, since [each kind of test has had its own cores](ci-time.md#cores-of-their-own). This page lists every full run, and the cause of each failure.
