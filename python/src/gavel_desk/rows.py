"""Turns Python's values into the exact text that the desk takes. The auction's rules are the desk's to check."""

import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sized
from datetime import UTC, datetime
from decimal import Decimal
from numbers import Integral
from typing import Any, Protocol, runtime_checkable

from .errors import BadInput
from .records import Bid


@runtime_checkable
class Frame(Protocol):
    """What is needed of a pandas DataFrame."""

    @property
    def columns(self) -> Any: ...

    @property
    def index(self) -> Any: ...

    def itertuples(self, *, index: bool, name: None) -> Iterable[tuple[Any, ...]]: ...


@runtime_checkable
class PolarsFrame(Protocol):
    """What is needed of a polars DataFrame, which has no index."""

    def to_dicts(self) -> list[dict[str, Any]]: ...


Rows = Iterable[Mapping[str, object] | Bid] | Frame | PolarsFrame
Deliveries = Callable[[str], Mapping[str, object] | None]

_MOST_MISTAKES_SHOWN = 20
_INDEX_REMEDY = "Give it a column's name with rename_axis(), or drop it with reset_index(drop=True)"
_WRITTEN = re.compile(r"-?[0-9]+(\.[0-9]{1,2})?")
_PRINTED = re.compile(r"-?[0-9]+(\.[0-9]+)?(e[+-]?[0-9]{1,2})?", re.IGNORECASE)


def encode(rows: Rows, deliveries: Deliveries, takes_deposits: Callable[[], bool]) -> list[dict[str, object]]:
    mistakes: list[str] = []
    encoded = [_encode_row(number, row, deliveries, takes_deposits, mistakes) for number, row in enumerate(_each(rows))]
    if not encoded and not (isinstance(rows, Sized) and len(rows) == 0):
        raise BadInput(
            "nothing was sent: this gave no rows, as a generator does that is used up."
            " To repeat a book, keep its rows in a list. To withdraw every bid, call withdraw_all()"
        )
    if mistakes:
        more = len(mistakes) - _MOST_MISTAKES_SHOWN
        shown = mistakes[:_MOST_MISTAKES_SHOWN] + ([f"and {more} more"] if more > 0 else [])
        raise BadInput("\n  ".join(["nothing was sent:", *shown]))
    return encoded


def encode_lines(lot: object, lines: Iterable[object]) -> list[dict[str, str]]:
    """A line that is empty or None is a mistake, since it would otherwise name all of the lot's."""
    try:
        rows = [{"lot": _text(lot), "line": _line(line)} for line in lines]
        if any(not row["line"].strip() for row in rows):
            raise ValueError("a line cannot be empty")
        return rows or [{"lot": _text(lot)}]
    except ValueError as error:
        raise BadInput(f"nothing was sent: {error}") from error


def _each(rows: Rows) -> Iterable[object]:
    if isinstance(rows, PolarsFrame):
        return rows.to_dicts()
    if isinstance(rows, Frame):
        return _frame_rows(rows)
    if isinstance(rows, str | Mapping) or not isinstance(rows, Iterable):
        raise BadInput(
            f"nothing was sent: a book is a list of rows or a DataFrame, not a {type(rows).__name__}"
            + (". Call its collect() first" if hasattr(rows, "collect") else "")
        )
    return rows


def _frame_rows(frame: Frame) -> Iterator[dict[object, object]]:
    """Each named level of the index is a column. A level with no name may hold only row numbers."""
    columns, names = list(frame.columns), list(frame.index.names)
    if frame.columns.nlevels > 1:
        raise BadInput("nothing was sent: the columns have several levels. Give them one, as stack() or droplevel() do")
    if len(set(columns)) < len(columns):
        raise BadInput(f"nothing was sent: a column comes twice in {columns}")
    if unknown := [name for name in names if name not in (None, *_COLUMNS, *_DELIVERY)]:
        raise BadInput(f"nothing was sent: the index has {unknown[0]!r}, which is no column of a book. {_INDEX_REMEDY}")
    levels = [frame.index.get_level_values(level) for level in range(len(names))]
    for number, (cells, *labels) in enumerate(zip(frame.itertuples(index=True, name=None), *levels, strict=True)):
        row = dict(zip(columns, cells[1:], strict=True))
        for name, label in zip(names, labels, strict=True):
            if name is None and not isinstance(label, Integral):
                raise BadInput(f"nothing was sent: the index has no name, and holds {label}. {_INDEX_REMEDY}")
            if name is not None and str(row.setdefault(name, label)) != str(label):
                raise BadInput(f"nothing was sent: row {number} has the {name} {row[name]}, but its index has {label}")
        yield row


def _encode_row(
    number: int, row: object, deliveries: Deliveries, takes_deposits: Callable[[], bool], mistakes: list[str]
) -> dict[str, object]:
    encoded: dict[str, object] = {"number": number}
    cells = vars(row) if isinstance(row, Bid) else row
    if not isinstance(cells, Mapping):
        mistakes.append(f"row {number}: a row is a dict or a Bid, not a {type(row).__name__}")
        return encoded
    for column, value in {"lot": None, "amount": None, **cells}.items():
        try:
            if column in _DELIVERY:
                _check_delivery(column, value, deliveries(str(cells.get("lot")).strip()))
            elif column == "deposit" and _is_gap(value) and not takes_deposits():
                continue
            elif (text := _cell(column, value)) is not None:
                encoded[column] = text
        except ValueError as error:
            mistakes.append(f"row {number}, column {column}: {error}")
    return encoded


def _cell(column: str, value: object) -> str | None:
    if column not in _COLUMNS:
        raise ValueError(f"there is no such column, only {', '.join(_COLUMNS)}")
    if value is None or (column not in ("amount", "deposit") and _is_gap(value)):
        if column in ("lot", "amount"):
            raise ValueError("it is empty")
        return None
    return _COLUMNS[column](value)


def _check_delivery(column: str, value: object, delivery: Mapping[str, object] | None) -> None:
    """A row that contradicts its lot was made for another day or direction."""
    if value is None or _is_gap(value) or value == "":
        return
    if delivery is None:
        raise ValueError("the auction has no lot of exactly this name")
    listed = delivery[column]
    given = datetime.fromisoformat(value) if column == "delivery_start" and isinstance(value, str) else value
    if isinstance(given, datetime) and given.tzinfo:
        # In the hour that comes twice, Python calls no time in a named zone equal to one in another zone.
        given = given.astimezone(UTC)
    if given not in (listed, str(listed)):
        raise ValueError(f"the lot is listed with {listed}, not {value}")


def _is_gap(value: object) -> bool:
    """pandas fills empty cells with these. In money they are more likely a calculation that failed."""
    return not isinstance(value, str) and str(value) in ("nan", "<NA>", "NaT")


def _number(value: object) -> Decimal:
    # Text such as 1.000 is a thousand to some writers. A float prints as the shortest decimal that gives it back.
    if not (_WRITTEN if isinstance(value, str) else _PRINTED).fullmatch(str(value)):
        raise ValueError(f"{value!r} is not a number such as 12 or 1234.50")
    number = Decimal(str(value))
    if number < 0:
        raise ValueError(f"{value} is negative")
    return number.copy_abs()


def _money(value: object) -> str:
    number = _number(value)
    text = f"{number:.2f}"
    if Decimal(text) != number:
        raise ValueError(f"{value} is not a whole number of cents, so round it first")
    return text


def _whole(value: object) -> str:
    number = _number(value)
    if number != int(number) or number < 1:
        raise ValueError(f"{value} is not a whole number from 1")
    return str(int(number))


def _text(value: object) -> str:
    if isinstance(value, bool) or not isinstance(value, str | Integral):
        raise ValueError(f"{value!r} is not text")
    return str(value)


def _line(value: object) -> str:
    return value if isinstance(value, str) else _whole(value)


_COLUMNS: dict[str, Callable[[object], str]] = {
    "lot": _text,
    "amount": _money,
    "quantity": _whole,
    "deposit": _money,
    "reference": _text,
    "line": _line,
    "slot": _text,
}
# A book that was listed has these too, and can be set again as it is.
_DELIVERY = {"border", "eic", "delivery_start", "minutes"}
