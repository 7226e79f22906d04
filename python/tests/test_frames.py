"""Frames that must not pass for the empty book."""

from contextlib import suppress

import pandas
import pytest

from gavel_desk import BadInput
from gavel_desk.rows import encode


@pytest.mark.xfail(reason="pandas gives no tuples for a frame without columns", raises=AssertionError, strict=True)
def test_rows_whose_columns_were_all_filtered_out_are_refused() -> None:
    frame = pandas.DataFrame({"Lot": ["north"], "Amount": [110]}).filter(["lot", "amount"])
    book = None
    with suppress(BadInput):
        book = encode(frame, lambda _: None)
    assert book is None
