# Validators could tell changed prices from unchanged ones

**Found by** an independent model tester of secrecy.

**How it showed.** In a file of replacements and in a book, the unchanged rows came last. In a book, only an unchanged step stayed on its hashed line.

**Cause.** The planner sent restatements last, so that the close would cut those off first. `Booking` chose lines by equal amounts. A further bid's guard was sent only with its first real change, which the tester had suspected and a test confirmed.

**Fix.** Entries go in the request's order, and every change of a further bid has its guard. A book settles its lines, marks and deposits without the amounts. Only then do rows with equal marks and deposits change places, to keep their ties, and no header shows that. TypeScript numbers a book's rows by position, and had no such branch.

**Cost.** The close can cut off a real change behind an unchanged one. Each later change of a further bid sends one more entry, unless its lot has a bid on line 1. If a book drops steps that have neither reference nor line, an unchanged step may have to move, and loses its rank in a tie: which line is given up would otherwise show which prices stayed. Keeping both needs a tally whose ties follow a price across lines.

**Test.** `BlindToAmountsTest.replacementsGoInTheSameOrderWhicheverIsUnchanged`, `aFurtherBidsGuardsDoNotShowWhetherItsPriceChanged` and `aBookUsesTheSameLinesWhicheverStepIsUnchanged`.
