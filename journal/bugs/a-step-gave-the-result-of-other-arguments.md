# A step gave the result of other arguments

- **Showed.** By reading. Circuits, paths, fractions and a script's own objects were compared by type alone. A resume that met its files in another order, or whose threads swapped items, got another item's result.
- **Fix.** Those count by content, as do tables, sparse arrays, operators and molecules. Comparing pickles would stop every resume, since they hold counters and random ids.
- **Since.** [All that a step reaches](../same-work.md) is compared.
- **Test.** `test_script_steps.py`.
