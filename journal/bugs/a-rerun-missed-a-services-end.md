# An unchanged rerun missed a service's end

**How it showed.** A job called a service of two parts, and later got `link_down`. Its unchanged rerun stopped with "call 4 is not one that job 2 made".

**Found by.** A tester, on the running system.

**Cause.** Calls 1 and 3 left in one crossing, and call 2 in the next. The rerun kept the latest number, 2, and held back the service's end until call 3 should come.

**Fix.** It keeps the highest number.

**Test.** `TestARerunHearsOfTheEndOfAServiceOfSeveralParts`.

**Cost.** None.
