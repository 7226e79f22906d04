"""Calls that lie in a stopped desk's socket while the trader sets another book elsewhere."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from gavel_desk import Desk, Overtaken, Unconfirmed

EARLIER = [{"lot": "cable", "amount": "190.00"}]
LATER = [{"lot": "cable", "amount": 50}]


@pytest.fixture(scope="module")
def standby(market, address):
    shutil.copytree(market.folder / "hydro", market.folder / "stalled", ignore=shutil.ignore_patterns("auctions"))
    with market.start("desk --account stalled") as process:
        yield process, process.stdout.readline().split()[-1]
        process.terminate()


@contextmanager
def stopped(process):
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def book_once_set(auction):
    """A desk rightly doubts the book until it has dealt with a call that sets one."""
    deadline = time.monotonic() + 30
    while True:
        try:
            return auction.book()
        except Unconfirmed as doubt:
            if str(doubt) != "a book is being set" or time.monotonic() > deadline:
                raise


def test_a_call_whose_caller_has_hung_up_is_dropped(market, desk, standby):
    process, address = standby
    name = market.list("hung-up")
    auction, stalled, url = desk.auction(name), Desk(address).auction(name), urlsplit(address)
    for route, body in [("book", {"rows": EARLIER}), ("send", {"kind": "replace", "rows": EARLIER})]:
        with stopped(process):
            with closing(HTTPConnection(url.netloc)) as call:
                headers = {"authorization": f"Bearer {url.fragment}"}
                call.request("POST", f"/api/auctions/{auction.id}/{route}", json.dumps(body), headers)
            auction.set_book(LATER)
        # Nobody is told when the old call is over. It takes fewer reads than these.
        for _ in range(20):
            seen = stalled.statement()
            assert [(bid.amount, bid.state) for bid in seen.bids] == [(50, "acknowledged")]
            assert seen.doubt in (None, "a book is being set")
            assert not seen.alerts
        assert [bid.amount for bid in book_once_set(stalled)] == [50]


def test_an_instruction_that_still_waits_overrides_no_later_one(market, desk, standby):
    process, address = standby
    name = market.list("held-up")
    auction, stalled = desk.auction(name), Desk(address).auction(name)
    for instruct, held_up_s in [(stalled.set_book, 1), (stalled.put, 1), (stalled.put, 6)]:
        with ThreadPoolExecutor() as threads:
            with stopped(process):
                earlier = threads.submit(instruct, EARLIER)
                time.sleep(held_up_s)
                auction.set_book(LATER)
            with pytest.raises(Overtaken, match="give it again"):
                earlier.result()
        assert [bid.amount for bid in auction.book()] == [50]
