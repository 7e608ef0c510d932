# The calendar counted outages, maintenance and freed time as windows

Two bookings during an outage read "6 windows". Only spans that a job holds are now counted. `TestTheCalendarSaysWhatEachSpanIs` had expected the wrong count, and now shows the right one.

**Found by.** A tester of the second release, in a browser.
