"""What the desk answers. `pandas.DataFrame` makes a table of a list of any of these."""

from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal


@dataclass(frozen=True)
class OnLot:
    """A lot's name and what it delivers, as far as the exchange has listed that."""

    lot: str
    border: str | None
    eic: str | None
    delivery_start: datetime | None
    minutes: int | None


@dataclass(frozen=True)
class Lot(OnLot):
    """`offered_mw` is None if it is sold whole. An amount outside `lowest` to `highest` is taken for a slip."""

    offered_mw: int | None
    lowest: Decimal
    highest: Decimal
    withdrawn: bool


@dataclass(frozen=True)
class Bid(OnLot):
    """With a `quantity` in MW, `amount` is the price for each MWh. There is no `deposit` under a credit limit.

    `amount` is None if a program sealed the bid so that the key cannot read it.
    `line` is a number, or 32 hex digits if it follows from the reference.
    `slot` identifies its latest entry. In a book it only keeps a reference whose text this machine lacks.
    """

    amount: Decimal | None
    quantity: int | None
    deposit: Decimal | None
    reference: str
    line: int | str
    slot: str = field(default="", kw_only=True, compare=False)


@dataclass(frozen=True)
class ListedBid(Bid):
    """A bid in any `state`. It has a `status`, such as won, once the auction has a result."""

    state: str
    status: str | None


@dataclass(frozen=True)
class Statement:
    """All that the desk knows. `doubt` says why that may be out of date, and `alerts` what has to be put right."""

    bids: list[ListedBid]
    exposure: Decimal | None
    doubt: str | None
    alerts: list[str]
    notes: list[str]


@dataclass(frozen=True)
class Booked:
    """A book that stands. `commit` is the slot whose receipt proves it, or None if nothing had to be sent.

    `notes` tell of such things as steps that have moved to other lines, and so rank anew.
    """

    commit: str | None
    placed: int
    changed: int
    withdrawn: int
    unchanged: int
    notes: list[str]


@dataclass(frozen=True)
class Saved:
    """A direct instruction that has its receipts. It overrides what was given for its lines before `overrides_before`.

    `slots` has one for each row, or for a book that of its commit. Under a credit limit, the funds were judged without
    what other machines have bid since `funds_as_of`.
    """

    slots: list[str]
    overrides_before: datetime
    funds_as_of: datetime | None = None


@dataclass(frozen=True)
class WinningBid:
    """It got `filled` of its `quantity` MW. Both are None on a lot that is sold whole."""

    reference: str
    amount: Decimal
    quantity: int | None
    filled: int | None


@dataclass(frozen=True)
class Award(OnLot):
    """What the account won on one lot. The charge is rounded once, so the bids have no charges of their own.

    A curtailment leaves `left_mw` of the MW won, and gives back `refund` of the charge.
    """

    price: Decimal
    asked_mw: int | None
    won_mw: int | None
    charge: Decimal
    bids: list[WinningBid]
    left_mw: int | None
    refund: Decimal
