# A move ended the watch for a pause

**How it showed.** By reading. A stall just after the first outcome in a moved window would have been charged, and not refunded.

**Cause.** A window's one timer serves for its end and for its pause. An outcome can reach the cell before the word that its window has moved, and that word set the timer to the new end.

**Fix.** A move keeps a timer that is set for before the window's end. The cell's transcript `moved_pause.txt` covers it.
