# A linked conda environment lost its files in the sandbox

**How it showed.** A rerun of a script that imports Cirq was said to differ: its standard error had a complaint of Fontconfig's.

**Found by.** CI.

**Cause.** Python was started through a link to its conda environment, and the sandbox showed that folder only under the link's name. Conda builds the real path into its libraries.

**Fix.** The sandbox shows it under both names.

**Test.** `TestACondaEnvironmentBehindALinkIsShownUnderBothNames`.
