# Python dropped a DataFrame's index, so another day's prices stood

**Found by** an independent model tester of the clients.

**How it showed.** A frame had the prices for 1 March, indexed by `delivery_start`. `set_book` placed them on the lots of 2 March. With that as a column it refused.

**Cause.** `itertuples(index=False)`.

**Fix.** A named level is a column, and must agree with a column of its name. An unnamed `DatetimeIndex` holds the same mistake, so a level with no name may hold only integers. Any other index, and columns with several levels, are refused with the remedy.

**Tests.** `test_a_frame_gives_the_same_rows_whatever_is_in_its_index` and `test_nothing_in_a_frame_is_passed_over`.
