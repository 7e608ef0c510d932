# One list had texts and numbers

**How it showed.** `--each bits=00,01,10,11` gave a program two texts and two numbers, and `.5` and `True` came as texts.

**Found by.** An independent tester (a model).

**Cause.** Each piece of a list that was not JSON was typed by itself.

**Fix.** Such a list has one kind of value. Digits with a leading zero make all texts, numbers are read as people type them, and a bare text beside another value is refused.

**Test.** `TestTheItemsOfAnArray`.
