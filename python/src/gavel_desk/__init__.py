"""Bid from Python through a running `gavel desk`, which holds the key and does all the sealing and verifying."""

from .desk import Auction, Desk
from .errors import BadInput, Cancelled, Declined, DeskError, NeedsAttention, Overtaken, Unavailable, Unconfirmed
from .records import Award, Bid, Booked, ListedBid, Lot, Saved, Statement, WinningBid

__all__ = [
    "Auction",
    "Award",
    "BadInput",
    "Bid",
    "Booked",
    "Cancelled",
    "Declined",
    "Desk",
    "DeskError",
    "ListedBid",
    "Lot",
    "NeedsAttention",
    "Overtaken",
    "Saved",
    "Statement",
    "Unavailable",
    "Unconfirmed",
    "WinningBid",
]
