# A late request to finalize was saved as an ordinary change

**How it showed.** The simulator's seed 2701092339030 recorded the switch to new semantics as two acts.

**Cause.** The leader told a request for the switch from other changes only by its semantics being higher than those in force. After the switch they are equal.
The simulator's operator sends two changes without waiting, so it names a version that it has not seen. The first was refused, since the switch had taken its version, and the second then fitted.
It was saved with its act, and with the contents of an older topology. A gateway names only the version after one that it has read, so we found no way for `reprise cluster finalize` to do this.

**Fix.** The request says that it is for the switch. Once that is made, it changes nothing, whatever version it names.

**Test.** The seed is in `TestSeedsThatOnceFailed`.
