"""A desk, and one account's bids in an auction there."""

import math
import time
from collections.abc import Collection
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from functools import cached_property
from itertools import islice
from typing import Any, Literal, get_args

from .connection import Connection
from .errors import BadInput, Cancelled, Declined, NeedsAttention, Unavailable, Unconfirmed
from .records import Award, Bid, Booked, ListedBid, Lot, Saved, Statement, WinningBid
from .rows import Rows, encode, encode_lines

_RETRY_S = 0.5
_MOST_REASONS = 20
_HASHED_LINE_DIGITS = 32

Slip = Literal["range", "deposit", "further", "unread"]


class Desk:
    """The desk at the address that `gavel desk` printed. A call waits `timeout` seconds for its answer."""

    def __init__(self, address: str, timeout: float = 120) -> None:
        self._connection = Connection(address, timeout)

    def __enter__(self) -> "Desk":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Does nothing, since no connection outlasts its call."""

    def auctions(self) -> list["Auction"]:
        """Every listing, oldest first."""
        return [Auction(self._connection, info) for info in self._connection.get("overview")["auctions"]]

    def auction(self, name_or_id: str) -> "Auction":
        """The listing with this id, or the latest with this name. To bid under a reused name, give the id."""
        found = [
            info for info in self._connection.get("overview")["auctions"] if name_or_id in (info["id"], info["name"])
        ]
        if not found:
            raise BadInput(f"no auction has the name or id {name_or_id!r}")
        *earlier, latest = found
        return Auction(self._connection, latest, has_namesake=any(info["stage"] != "cancelled" for info in earlier))


class Auction:
    """One listing. Its `stage` is as it was when the `Desk` gave it."""

    def __init__(self, connection: Connection, info: dict[str, Any], *, has_namesake: bool = False) -> None:
        self._has_namesake = has_namesake
        self.id: str = info["id"]
        self.name: str = info["name"]
        self.stage: str = info["stage"]
        self.close = _time(info["closeNs"])
        self._first_info = info
        self._connection = connection
        self._path = f"auctions/{self.id}/"

    def __repr__(self) -> str:
        return f"Auction({self.name!r}, {self.stage}, close {self.close.isoformat()})"

    def lots(self) -> list[Lot]:
        info = self._info()
        withdrawn = set(info.get("withdrawn", []))
        amended = {level["lot"]: level["mw"] for level in info.get("changes", {}).get("amended", [])}
        return [
            Lot(
                **_delivery(lot),
                offered_mw=amended.get(position, lot.get("product", {}).get("quantity")),
                lowest=Decimal(lot["lowest"]),
                highest=Decimal(lot["highest"]),
                withdrawn=position in withdrawn,
            )
            for position, lot in enumerate(self._listing["lots"])
        ]

    def set_book(
        self, rows: Rows, *, borders: str | Collection[str] | None = None, allow: Collection[Slip] = ()
    ) -> Booked:
        """Makes the account's bids equal to the rows, all or nothing. Bids that are not among them are withdrawn.

        It returns only once the book has a verified receipt, and a quorum has shown nothing that overrides it.
        With `borders` it sets only the bids on those, and leaves all others alone.
        `allow` names the kinds of slip that are meant.
        """
        body: dict[str, object] = {"rows": self._encode(rows)}
        if borders is not None:
            body["borders"] = [borders] if isinstance(borders, str) else list(borders)
        answer = self._instruct("book", body, allow)
        _require_confirmed(answer["verdict"], answer.get("reasons", []))
        counts = {count: answer[count] for count in ("placed", "changed", "withdrawn", "unchanged")}
        return Booked(commit=answer.get("commit"), notes=answer.get("notes", []), **counts)

    def put(self, rows: Rows, *, allow: Collection[Slip] = ()) -> Saved:
        """Sets each row's line, whatever it holds, and leaves the other bids alone. It reads none of them.

        It returns once every row has a verified receipt. Only `book` says what stands.
        """
        return self._put({"bids": self._encode(rows)}, allow)

    def put_book(self, rows: Rows, *, allow: Collection[Slip] = ()) -> Saved:
        """Sets the book as `set_book` does, but returns with its receipt and reads no bids."""
        return self._put({"bids": self._encode(rows), "book": True}, allow)

    def withdraw(self, lot: str, *lines: int | str) -> Saved:
        """Withdraws these lines of the lot, or with none all of its bids. Like `put`, it reads no bids."""
        return self._put({"withdrawals": encode_lines(lot, lines)}, ())

    def withdraw_all(self) -> Booked:
        """Sets the empty book."""
        return self.set_book([])

    def book(self) -> list[Bid]:
        """The bids that stand, by the word of a quorum. It raises if any of that is in doubt."""
        answer = self._connection.get(self._path + "bids?earlier=false")
        caveats = answer["caveats"]
        states = {bid["state"] for bid in answer["bids"]}
        self._require_held(answer["auction"])
        if "doubt" in caveats or "unconfirmed" in states:
            raise Unconfirmed(caveats.get("doubt", "a bid, or a change to one, has no receipt yet"))
        if caveats["alerts"]:
            raise NeedsAttention("\n".join(caveats["alerts"]))
        if "waiting" in states:
            raise NeedsAttention("the auction was postponed, and bids from before do not count: set the book again")
        return [
            Bid(**self._bid(bid))
            for bid in answer["bids"]
            if bid["state"] == "acknowledged" or (bid["state"] == "revealed" and bid["status"] in ("won", "lost"))
        ]

    def statement(self) -> Statement:
        """Every bid with its state, also when `book` would raise."""
        answer = self._connection.get(self._path + "bids?earlier=false")
        bids = [ListedBid(**self._bid(bid), state=bid["state"], status=bid.get("status")) for bid in answer["bids"]]
        caveats = answer["caveats"]
        return Statement(
            bids, _money(answer.get("exposure")), caveats.get("doubt"), caveats["alerts"], caveats["notes"]
        )

    def awards(self, timeout: float = math.inf) -> list[Award]:
        """Waits for the verified result, through outages too. It raises TimeoutError after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        self._require_held(self._wait_for("end", deadline))
        return [_award(award) for award in self._wait_for("awards", deadline)]

    def _encode(self, rows: Rows) -> list[dict[str, object]]:
        return encode(rows, lambda lot: self._deliveries.get(lot), self._takes_deposits)

    def _put(self, body: dict[str, object], allow: Collection[Slip]) -> Saved:
        answer = self._instruct("put", body, allow)
        if any(row["verdict"] in ("refused", "waiting") for row in answer["rows"]):
            self._look_for_cancellation()
        whys = (f"{row['lot'] or 'the book'}: {row['why']}" for row in answer["rows"] if "why" in row)
        _require_confirmed(answer["conclusion"], [*answer["alerts"], *islice(whys, _MOST_REASONS)])
        funds_as_of = _time(answer["fundsAsOfNs"]) if "fundsAsOfNs" in answer else None
        return Saved([row["slot"] for row in answer["rows"]], _time(answer["overridesBeforeNs"]), funds_as_of)

    def _instruct(self, path: str, body: dict[str, object], allow: Collection[Slip]) -> Any:
        if self._has_namesake:
            raise BadInput(
                f"this could repeat bids for an earlier {self.name}. For the latest, use desk.auction({self.id!r})"
            )
        if not set(allow) <= set(get_args(Slip)):
            raise BadInput(f"nothing was sent: allow is a list that may have {get_args(Slip)}, not {allow!r}")
        try:
            return self._connection.post(self._path + path, body | {"allow": list(allow)})
        except Declined:
            self._look_for_cancellation()
            raise

    def _look_for_cancellation(self) -> None:
        with suppress(Declined, Unconfirmed):
            self._require_held(self._info())

    def _wait_for(self, what: str, deadline: float) -> Any:
        outage = None
        while (left := deadline - time.monotonic()) > 0:
            try:
                return self._connection.get(self._path + what, within=left)
            except Unavailable as error:
                outage = error
                time.sleep(max(0, min(_RETRY_S, deadline - time.monotonic())))
        raise TimeoutError(f"the result of {self.name} did not come in time") from outage

    def _info(self) -> dict[str, Any]:
        listed = self._connection.get("overview")["auctions"]
        return next((info for info in listed if info["id"] == self.id), self._first_info)

    def _require_held(self, info: dict[str, Any]) -> None:
        if info["stage"] == "cancelled":
            raise Cancelled(f"{self.name} was cancelled: {info.get('reason')}")

    @cached_property
    def _listing(self) -> Any:
        return self._connection.get(self._path + "listing")

    @cached_property
    def _deliveries(self) -> dict[str, dict[str, Any]]:
        return {lot["name"]: _delivery(lot) for lot in self._listing["lots"]}

    def _takes_deposits(self) -> bool:
        return bool(self._listing.get("rules", {}).get("collateral") != "limit")

    def _bid(self, bid: dict[str, Any]) -> dict[str, Any]:
        return {
            **self._deliveries.get(bid["lot"], _NO_DELIVERY),
            "lot": bid["lot"],
            "amount": _money(bid.get("amount")),
            "quantity": bid.get("quantity"),
            "deposit": Decimal(bid["deposit"]) if self._takes_deposits() else None,
            "reference": bid["reference"],
            "line": bid["line"] if len(bid["line"]) == _HASHED_LINE_DIGITS else int(bid["line"]),
            "slot": bid["slot"],
        }


def _require_confirmed(conclusion: str, reasons: list[str]) -> None:
    if conclusion != "confirmed":
        error = NeedsAttention if conclusion == "needs_attention" else Unconfirmed
        raise error("\n".join(reasons))


def _time(ns: str) -> datetime:
    return datetime.fromtimestamp(0, UTC) + timedelta(microseconds=int(ns) // 1000)


def _money(text: str | None) -> Decimal | None:
    return None if text is None else Decimal(text)


def _delivery(lot: dict[str, Any]) -> dict[str, Any]:
    product = lot.get("product", {})
    start = product.get("deliveryStart")
    return {
        "lot": lot["name"],
        "border": product.get("border"),
        "eic": product.get("eic"),
        "delivery_start": start and datetime.fromisoformat(start),
        "minutes": product.get("minutes"),
    }


# For a bid from before a postponement, on a lot that the new listing lacks.
_NO_DELIVERY = _delivery({"name": ""})


def _award(award: dict[str, Any]) -> Award:
    rest = award.get("curtailed", {"leftMw": award["wonMw"] or None, "refund": "0.00"})
    return Award(
        **_delivery(award["lot"]),
        price=Decimal(award["price"]),
        asked_mw=award["askedMw"] or None,
        won_mw=award["wonMw"] or None,
        charge=Decimal(award["charge"]),
        left_mw=rest["leftMw"],
        refund=Decimal(rest["refund"]),
        bids=[
            WinningBid(bid["reference"], Decimal(bid["amount"]), bid.get("quantity"), bid.get("filled"))
            for bid in award["bids"]
        ],
    )
