# A witness's weights could be read before it used them

It was written down as a limit in the manual of 4.0.0.

**How it showed.** In a test, a liar that knew a witness's weights sent two keys whose errors cancelled, and an honest validator took both bids for unopenable. Nobody has tried to read the weights from a real cache.

**Cause.** A member summed u and W under secret weights during bidding, and checked the keys under the same ones after the close. Those sums index memory by the weights.

**Fix.** The weights are drawn once the keys have come, and serve once, as those of every other check do. Reading them is then of no use. The prepared sums are gone, and so is the preference for members as witnesses.

**Cost.** Only for chunks with few links, since the others were never prepared. A witness now decodes three points for each head after the release in place of one, and takes two sums in place of one. Each of 14 members is spared two sums during bidding.
By thread time, in alternate calls on a shared machine, the check of a head went from 3.7 to 12.3 µs. For a standard day without links that comes to about 4 core-seconds more on each validator after the close.

**Test.** `ReadWeightsTest`.
