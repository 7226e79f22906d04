"""Gives the oracle's commands through the package: a line of JSON in, and one out. See docs/oracle.md."""

import json
import sys
from dataclasses import asdict
from typing import Any

from gavel_desk import Auction, Declined, Desk, DeskError, Unconfirmed


def give(auction: Auction, verb: str, rows: list[dict[str, str]]) -> dict[str, Any]:
    try:
        if verb in ("put", "put_book"):
            if rows and "amount" not in rows[0]:
                auction.withdraw(rows[0]["lot"], *(row["line"] for row in rows if "line" in row))
            else:
                getattr(auction, verb)(rows)
            return {"verdict": "confirmed"}
        if verb == "set":
            auction.set_book(rows)
        if verb == "set_border":
            auction.set_book(rows, borders=rows[0]["lot"] if rows else "DE")
        return {"verdict": "confirmed", "bids": [asdict(bid) | {"state": "acknowledged"} for bid in auction.book()]}
    except Declined as error:
        return {"verdict": "nothing_sent", "words": str(error)}
    except DeskError as error:
        return {"verdict": "unconfirmed" if isinstance(error, Unconfirmed) else "failed", "words": str(error)}


with Desk(sys.argv[1]) as desk:
    for line in sys.stdin:
        print(json.dumps(give(desk.auctions()[-1], **json.loads(line)), default=str), flush=True)
