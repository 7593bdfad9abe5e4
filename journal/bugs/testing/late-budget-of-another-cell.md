# A schedule with cells ended with a budget of 0

**Found by** seed 710475 with `--cells 2` at e7cc0e98, one of 800: a replay in cell 0 never ran.

**Cause.** The schedule was wrong, not the product. It repairs one cell after the other, and replaces a budget of 0 once that cell's requests have finished. Cell 1's operator
had asked the root for a budget of 0 during a takeover. The request arrived after the root's turn, and cell 1 had not yet learned the new budget at its own.

**Fix.** The schedule checks the root's budget again when the requests of all cells have finished. The seed then passes.
