# A job chose what its rerun showed

**How it showed.** Another's job named `../../yours/tool.py` as its script. A rerun mounted that folder of yours, and ran the file.

**Found by.** An independent tester (a model).

**Cause.** Nothing checked the script's name, and the sandbox showed the script's folder wherever it lay.

**Fix.** No host runs a script outside its folder, and the sandbox shows only the working folder.

**Test.** `TestAScriptOutsideItsFolderIsNotRun`.
