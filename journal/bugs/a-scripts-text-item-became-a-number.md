# A script's text item became a number

**How it showed.** With bit strings as an array's items, a search for `"10"` found nothing, and the table had `'01'` beside `10`.

**Found by.** An independent tester (a model).

**Cause.** A script gets its item as words, from which searches guessed the types. Even where the item was kept beside its words, its texts were guessed at again.

**Fix.** The item is kept whenever a word would be read back as something else, and its values are taken as they are.

**Test.** `TestAnItemsTextStaysText`, and the table in `items_test.go`.

**What is left.** A word of a plain command line has no type, so `--state 10` is found by the number and not by the text. The same goes for arrays that earlier releases started.
