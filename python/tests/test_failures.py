"""Bad rows, and the answers that a real desk seldom gives, against a stand-in for it."""

import hmac
import json
from datetime import datetime, timedelta
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread
from types import SimpleNamespace
from zoneinfo import ZoneInfo

import pandas
import pytest

from gavel_desk import BadInput, Declined, Desk, NeedsAttention, Unavailable, Unconfirmed

ROW = {"lot": "first", "amount": 1}
AUCTION = {"id": "00", "name": "day", "stage": "open", "closeNs": "1"}
CONFIRMED = {"verdict": "confirmed", "placed": 1, "changed": 0, "withdrawn": 0, "unchanged": 0, "notes": []}
START = datetime.fromisoformat("2027-03-02T00:00+01:00")
STEPS = [
    {"lot": "first", "amount": 9.5, "quantity": 30, "reference": "peak", "delivery_start": START},
    {"lot": "first", "amount": 5.0, "quantity": 40, "reference": "base", "delivery_start": START},
]
CURVE = pandas.DataFrame(STEPS)
STALE = CURVE.assign(delivery_start=START - timedelta(days=1))


def as_polars(rows):
    """Debian has no polars, so this has the one method that is called."""
    return SimpleNamespace(to_dicts=lambda: rows)


class StandIn(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        if self.path.startswith("/api/proof"):
            assert "authorization" not in self.headers
            proof = hmac.new(self.server.token, self.path.split("=")[1].encode(), "sha256").hexdigest()
            self.reply(200, {"proof": proof}, self.server.after_proof)
            return
        self.server.paths.append(self.path)
        self.server.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        self.close_connection = True
        status, body = self.server.answer
        if status:
            self.reply(status, body, "close")

    def reply(self, status, body, connection):
        content = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(status)
        self.send_header("content-length", len(content))
        self.send_header("connection", connection)
        self.end_headers()
        self.wfile.write(content)

    do_POST = do_GET


@pytest.fixture
def server():
    with HTTPServer(("127.0.0.1", 0), StandIn) as server:
        server.paths = []
        server.token, server.after_proof = b"token", "keep-alive"
        server.answer = 200, {"auctions": [AUCTION]}
        server.origin = f"http://127.0.0.1:{server.server_port}"
        Thread(target=server.serve_forever, args=[0.005]).start()
        yield server
        server.shutdown()


@pytest.fixture
def auction(server):
    with Desk(server.origin + "/#token") as desk:
        yield desk.auction("day")


@pytest.mark.parametrize(
    ("cells", "cause"),
    [
        ({"amount": 0.1 + 0.2}, "amount: 0.30000000000000004 is not a whole number of cents"),
        ({"amount": Decimal("1.005")}, "amount: 1.005 is not a whole number of cents"),
        ({"amount": float("nan")}, "amount: nan is not a number"),
        ({"amount": float("inf")}, "amount: inf is not a number"),
        ({"amount": Decimal("1e999999999")}, "amount: .* is not a number"),
        ({"amount": True}, "amount: True is not a number"),
        ({"amount": "1.000"}, "amount: '1.000' is not a number"),
        ({"amount": -1}, "amount: -1 is negative"),
        ({"amount": None}, "amount: it is empty"),
        ({"quantity": 1.5}, "quantity: 1.5 is not a whole number"),
        ({"lot": float("nan")}, "lot: it is empty"),
        ({"price": 2}, "price: there is no such column"),
    ],
)
def test_a_bad_cell_gets_its_row_and_cause_and_nothing_is_sent(server, auction, cells, cause):
    with pytest.raises(BadInput, match="row 1, column " + cause):
        auction.set_book([ROW, ROW | cells])
    assert server.paths == ["/api/overview"]


@pytest.mark.parametrize("kind", ["range", "deposit", "further", "unread"])
def test_every_kind_of_slip_can_be_allowed(server, auction, kind):
    server.answer = 200, CONFIRMED
    auction.set_book([ROW], allow=[kind])
    assert json.loads(server.body)["allow"] == [kind]


def test_a_gap_for_a_deposit_is_a_mistake_once_the_listing_shows_that_bids_have_one(server, auction):
    server.answer = 200, {"lots": [{"name": "first"}]}
    with pytest.raises(BadInput, match="row 1, column deposit: nan is not a number"):
        auction.set_book([ROW, ROW | {"deposit": float("nan")}])
    assert server.paths == ["/api/overview", "/api/auctions/00/listing"]


@pytest.mark.parametrize(
    "rows",
    [
        {},
        "",
        [("a", 1)],
        iter([]),
        pandas.DataFrame([["a", 1, 2]], columns=["lot", "amount", "amount"]),
        pandas.DataFrame([ROW])[[]],
        SimpleNamespace(collect=None),
        None,
    ],
)
def test_what_is_no_book_withdraws_nothing(server, auction, rows):
    with pytest.raises(BadInput):
        auction.set_book(rows)
    assert server.paths == ["/api/overview"]


@pytest.mark.parametrize(
    "frame",
    [
        CURVE.set_index("lot"),
        CURVE.set_index("reference"),
        CURVE.set_index("delivery_start"),
        CURVE.set_index(["lot", "reference"], drop=False),
        CURVE.set_index("reference", append=True),
        CURVE.set_index(list(CURVE.columns)),
        CURVE.set_axis([7, 7]),
        as_polars(STEPS),
    ],
)
def test_a_frame_gives_the_same_rows_whatever_is_in_its_index(server, auction, frame):
    auction._deliveries = {"first": {"delivery_start": START}}
    server.answer = 200, CONFIRMED
    auction.set_book(frame)
    assert json.loads(server.body)["rows"] == [
        {"number": 0, "lot": "first", "amount": "9.50", "quantity": "30", "reference": "peak"},
        {"number": 1, "lot": "first", "amount": "5.00", "quantity": "40", "reference": "base"},
    ]


@pytest.mark.parametrize(
    ("frame", "cause"),
    [
        (STALE.set_index("delivery_start"), "row 0, column delivery_start: the lot is listed with"),
        (STALE.set_index(["lot", "delivery_start"]), "row 0, column delivery_start: the lot is listed with"),
        (STALE.set_index("delivery_start").rename_axis(None), "the index has no name.*rename_axis"),
        (STALE.set_index("delivery_start").rename_axis("hour"), "the index has 'hour'.*rename_axis"),
        (CURVE.set_index(STALE.delivery_start), "row 0 has the delivery_start 2027-03-02.*index has 2027-03-01"),
        (CURVE.drop(columns="lot").set_index([CURVE.lot, CURVE.reference.rename("lot")]), "row 0 has the lot first"),
        (CURVE.pivot(index="lot", columns="reference"), "several levels"),
        (as_polars([STEPS[0] | {"price": 1}]), "row 0, column price"),
    ],
)
def test_nothing_in_a_frame_is_passed_over(server, auction, frame, cause):
    auction._deliveries = {"first": {"delivery_start": START}}
    with pytest.raises(BadInput, match=cause):
        auction.set_book(frame)
    assert server.paths == ["/api/overview"]


@pytest.mark.parametrize(
    ("status", "body", "error"),
    [
        (200, {"verdict": "unconfirmed", "reasons": ["no receipt"]}, Unconfirmed),
        (200, {"verdict": "needs_attention", "reasons": ["overridden"]}, NeedsAttention),
        (200, b'{"verdict": "confirmed", "rea', Unconfirmed),
        (500, {"detail": "a bug"}, Unconfirmed),
        (None, None, Unconfirmed),
        (503, {"detail": "no quorum"}, Unavailable),
    ],
)
def test_only_a_confirmed_book_returns(server, auction, status, body, error):
    server.answer = status, body
    with pytest.raises(error):
        auction.set_book([ROW])


@pytest.mark.parametrize(("state", "doubt"), [("unconfirmed", {}), ("acknowledged", {"doubt": "no quorum"})])
def test_a_book_in_doubt_is_not_listed(server, auction, state, doubt):
    server.answer = 200, {"auction": AUCTION, "bids": [{"state": state}], "caveats": {"alerts": []} | doubt}
    with pytest.raises(Unconfirmed):
        auction.book()


def test_a_bid_that_could_not_win_is_not_listed_after_the_result(server, auction):
    statuses = "revoked", "suspended", "lot_withdrawn", "unfunded", "over_deposit", "unopenable"
    bids = [{"state": "revealed", "status": status} for status in statuses]
    server.answer = 200, {"auction": AUCTION, "bids": bids, "caveats": {"alerts": []}}
    assert auction.book() == []


def test_a_generator_that_is_given_again_withdraws_nothing(server, auction):
    rows = (row for row in [ROW])
    server.answer = 500, {"detail": "a bug"}
    with pytest.raises(Unconfirmed):
        auction.set_book(rows)
    with pytest.raises(BadInput, match="used up"):
        auction.set_book(rows)
    assert len(server.paths) == 2


def test_the_two_hours_of_one_name_are_told_apart(server, auction):
    auction._deliveries = {"first": {"delivery_start": datetime.fromisoformat("2027-10-31T02:00+02:00")}}
    summer = datetime(2027, 10, 31, 2, tzinfo=ZoneInfo("Europe/Berlin"))
    server.answer = 200, CONFIRMED
    assert auction.set_book([ROW | {"delivery_start": summer}]).placed == 1
    for other in (summer.replace(fold=1), summer.replace(tzinfo=None)):
        with pytest.raises(BadInput, match="the lot is listed with"):
            auction.set_book([ROW | {"delivery_start": other}])


@pytest.mark.parametrize("change", [{"token": b"a guess"}, {"after_proof": "close"}])
def test_nothing_goes_to_a_connection_that_has_not_proved_to_be_the_desks(server, auction, change):
    vars(server).update(change)
    with pytest.raises(Declined):
        auction.set_book([ROW])
    assert server.paths == ["/api/overview"]


def test_no_call_goes_through_a_proxy(server, monkeypatch):
    for name in ("http_proxy", "https_proxy", "all_proxy", "no_proxy"):
        for spelling in (name, name.upper()):
            monkeypatch.setenv(spelling, "" if name == "no_proxy" else server.origin)
    with Desk(server.origin + "/#token") as desk:
        desk.auctions()
    # A proxy is asked for the whole URL.
    assert server.paths == ["/api/overview"]
