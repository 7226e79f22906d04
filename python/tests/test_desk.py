"""A trader's day, against a real desk."""

import os
import shutil
import signal
import time
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import httpx
import jsonschema
import pandas
import pytest
import yaml

import gavel_desk
from gavel_desk import BadInput, Cancelled, Declined, Desk, NeedsAttention, Unconfirmed

BOOK = [
    {"lot": "first", "amount": Decimal("9"), "quantity": 81, "reference": "süd"},
    {"lot": "first", "amount": 5.01, "quantity": 40, "reference": "base"},
    {"lot": "second", "amount": "3.00", "quantity": 21},
    {"lot": "cable", "amount": 50},
]
STANDING = {"first 9.00 81 süd", "first 5.01 40 base", "second 3.00 21 ", "cable 50.00 None "}


def standing(auction):
    return {f"{bid.lot} {bid.amount} {bid.quantity} {bid.reference}" for bid in auction.book()}


def counts(booked):
    return booked.placed, booked.changed, booked.withdrawn, booked.unchanged


def test_the_package_is_the_installed_wheel_with_its_types():
    assert "site-packages" in gavel_desk.__file__
    assert Path(gavel_desk.__file__).with_name("py.typed").exists()


def test_a_user_sets_the_book_of_its_border_and_nothing_else(market, desk, address):
    market.gavel("firm add anna --right trade --border DE>FR --account hydro")
    origin, token = address.split("#")
    firm = httpx.get(origin + "api/firm", headers={"authorization": f"Bearer {token}"}, trust_env=False).json()
    auction = desk.auction(market.list("firm"))
    auction.set_book(BOOK)
    annas = Desk(firm["users"][0]["address"]).auction("firm")
    with pytest.raises(Declined, match="anna may trade only on DE>FR"):
        annas.withdraw_all()
    assert counts(annas.set_book(BOOK[:1], borders="DE>FR")) == (0, 0, 2, 1)
    assert standing(auction) == {"first 9.00 81 süd", "cable 50.00 None "}
    market.gavel("firm remove anna --account hydro")
    with pytest.raises(Declined, match="ends if its user is removed"):
        annas.book()
    auction.withdraw_all()
    market.gavel("exchange cancel firm --reason Done")


@pytest.mark.parametrize("ahead_s", [-30, 30])
def test_the_callers_clock_does_not_matter(market, desk, monkeypatch, ahead_s):
    name = f"clock{ahead_s}"
    auction = desk.auction(market.list(name))
    true_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: true_ns() + ahead_s * 10**9)
    auction.put([{"lot": "cable", "amount": 50}])
    auction.put([{"lot": "cable", "amount": 60}])
    assert standing(auction) == {"cable 60.00 None "}
    auction.withdraw_all()
    market.gavel(f"exchange cancel {name} --reason Done")


def test_a_book_is_set_listed_edited_as_a_frame_and_withdrawn(market, desk):
    auction = desk.auction(market.list("long"))
    assert [(lot.lot, lot.offered_mw) for lot in auction.lots()] == [("first", 100), ("second", 100), ("cable", None)]
    market.gavel("exchange amend long " + market.file("cut.csv", "lot,offered_mw\nsecond,0"))
    assert [lot.offered_mw for lot in auction.lots()] == [100, 0, None]
    assert counts(auction.set_book(BOOK)) == (4, 0, 0, 0)
    assert auction.statement().exposure == Decimal("248.00")
    assert counts(auction.set_book(auction.book())) == (0, 0, 0, 4)

    for row, cause in [
        ({"lot": "third", "amount": 1, "quantity": 1}, "row 1, column lot"),
        ({"lot": "first", "amount": 1, "quantity": float("nan")}, "row 1, column quantity"),
        ({"lot": "first", "amount": 1, "quantity": 2**40}, "row 1: .* is not from 1 to"),
        ({"lot": "first", "amount": 1e30, "quantity": 1}, "row 1: .* is above the limit"),
        ({"lot": "first", "amount": 501, "quantity": 1}, r"allow=\['range'\]"),
        ({"lot": "first", "amount": 500, "quantity": 100}, "the exposure would rise by 12252.00"),
        (BOOK[1] | {"border": "FR>DE"}, "row 1, column border: .* DE>FR"),
        (BOOK[1] | {"delivery_start": "2027-03-02T00:00Z"}, "row 1, column delivery_start"),
        (BOOK[1] | {"minutes": 60}, "row 1, column minutes"),
    ]:
        with pytest.raises(BadInput, match=cause):
            auction.set_book([BOOK[0], row])
    assert standing(auction) == STANDING

    frame = pandas.DataFrame(auction.book()).query("lot != 'second'").copy()
    frame.loc[frame.lot == "cable", "amount"] = Decimal("501")
    assert counts(auction.set_book(frame, allow=["range"])) == (0, 1, 1, 2)
    assert standing(auction) == {"first 9.00 81 süd", "first 5.01 40 base", "cable 501.00 None "}
    assert counts(auction.withdraw_all()) == (0, 0, 3, 0)
    assert auction.book() == []
    with pytest.raises(TimeoutError):
        auction.awards(timeout=0.1)


def test_lines_are_put_and_withdrawn_with_no_read(market, desk):
    auction = desk.auction(market.list("direct"))
    assert len(auction.put_book(BOOK).slots) == 1
    saved = auction.put([{"lot": "cable", "amount": 45}, {"lot": "second", "amount": 2, "quantity": 5, "line": 2}])
    assert len(saved.slots) == 2
    assert saved.overrides_before < datetime.now(UTC)
    auction.withdraw("first")
    auction.withdraw("second", 1)
    for line in (None, "", 0):
        with pytest.raises(BadInput, match="nothing was sent"):
            auction.withdraw("cable", line)
    with pytest.raises(BadInput, match="allow="):
        auction.put([{"lot": "cable", "amount": 501}])
    assert standing(auction) == {"second 2.00 5 ", "cable 45.00 None "}
    auction.withdraw_all()


def test_a_row_is_added_to_a_listed_book_and_a_gap_is_a_mistake_only_where_there_are_deposits(market, desk):
    limited = desk.auction(market.list("grown"))
    limited.set_book([BOOK[3]])
    frame = pandas.concat([pandas.DataFrame(limited.book()), pandas.DataFrame([BOOK[1]])])
    assert counts(limited.set_book(frame)) == (1, 0, 0, 1)
    for allow in ("range", ["ranges"]):
        with pytest.raises(BadInput, match="allow is a list"):
            limited.set_book(frame, allow=allow)
    market.gavel("exchange cancel grown --reason Done")
    funded = desk.auction(market.list("funded", collateral="deposit"))
    with pytest.raises(BadInput, match="row 0, column deposit"):
        funded.set_book([BOOK[3] | {"deposit": float("nan")}])
    market.gavel("exchange cancel funded --reason Done")


def test_a_listed_book_keeps_a_reference_that_only_another_machine_knows(market, desk):
    auction = desk.auction(market.list("shared"))
    shutil.copytree(market.folder / "hydro", market.folder / "other")
    market.gavel("bid place cable 50 --reference mine --auction shared --account other")
    assert counts(auction.set_book(pandas.DataFrame(auction.book()))) == (0, 0, 0, 1)
    market.gavel("bid withdraw mine --auction shared --account other")
    assert auction.book() == []
    market.gavel("exchange cancel shared --reason Done")


def test_a_book_says_when_a_step_with_no_name_ranks_anew(market, desk):
    auction = desk.auction(market.list("steps"))
    steps = [{"lot": "first", "amount": amount, "quantity": 5} for amount in (9, 8)]
    assert auction.set_book(steps).notes == []
    assert "anew" in " ".join(auction.set_book(steps[1:]).notes)
    assert [(bid.amount, bid.line) for bid in auction.book()] == [(8, 1)]
    market.gavel("exchange cancel steps --reason Done")


def set_before_the_close(market, desk, disclosure="public", seconds=5):
    """A close that comes first on a slow machine has shown nothing, so the next is later."""
    auction = desk.auction(market.list(f"{disclosure}-{seconds}", close=f"+{seconds}s", disclosure=disclosure))
    try:
        auction.set_book([*BOOK, {"lot": "second", "amount": 90, "quantity": 5}])
        auction.set_book(pandas.DataFrame(BOOK))
    except gavel_desk.DeskError:
        if datetime.now(auction.close.tzinfo) < auction.close or seconds > 60:
            raise
        return set_before_the_close(market, desk, disclosure, 4 * seconds)
    return auction


@pytest.mark.parametrize("disclosure", ["public", "confidential"])
def test_awards_have_megawatts_deliveries_references_and_charges(market, desk, disclosure):
    auction = set_before_the_close(market, desk, disclosure)
    first, _, _ = awards = auction.awards(timeout=300)
    assert [(award.lot, award.price, award.won_mw, award.asked_mw, award.charge) for award in awards] == [
        ("first", Decimal("5.01"), 100, 121, Decimal("125.25")),
        ("second", Decimal("1.00"), 21, 21, Decimal("5.25")),
        ("cable", Decimal("50.00"), None, None, Decimal("50.00")),
    ]
    assert (first.border, first.delivery_start.isoformat(), first.minutes) == ("DE>FR", "2027-03-02T00:00:00+01:00", 15)
    assert [(bid.reference, bid.filled) for bid in first.bids] == [("süd", 81), ("base", 19)]

    # Before any call that would bring the desk's folder up to date.
    market.gavel(f"exchange curtail {auction.id} " + market.file("cut.csv", "lot,offered_mw\nfirst,60"))
    assert [(award.won_mw, award.left_mw, award.refund) for award in auction.awards()] == [
        (100, 60, Decimal("50.10")),
        (21, 21, 0),
        (None, None, 0),
    ]
    with pytest.raises(Declined):
        auction.withdraw_all()
    assert standing(auction) == STANDING

    # A job that is run again must not bid in the next auction of this name.
    namesake = desk.auction(market.list(auction.name))
    rows = [{"lot": "cable", "amount": 50}]
    with pytest.raises(BadInput, match=namesake.id):
        namesake.set_book(rows)
    assert desk.auction(namesake.id).set_book(rows).placed == 1
    market.gavel(f"exchange cancel {namesake.id} --reason Done")


def test_a_lot_that_is_withdrawn_later_is_listed_so(market, desk):
    auction = desk.auction(market.list("trip"))
    assert not any(lot.withdrawn for lot in auction.lots())
    market.gavel("exchange withdraw-lots trip --border DE>FR")
    assert auction.lots()[0].withdrawn


def test_a_postponed_book_is_not_said_to_stand(market, desk):
    rows = [row | {"deposit": 900} for row in BOOK]
    old = desk.auction(market.list("storm", collateral="deposit"))
    old.set_book(rows)
    market.gavel("exchange cancel storm --reason storm")
    for read in (lambda: old.put(rows[:1]), old.withdraw_all, old.book, old.awards):
        with pytest.raises(Cancelled):
            read()
    new = desk.auction(market.list("storm", close="+3h", collateral="deposit"))
    with pytest.raises(NeedsAttention):
        new.book()
    new.set_book(rows[:1])
    assert [(bid.reference, bid.deposit) for bid in new.book()] == [("süd", 900)]


def test_the_answers_are_as_the_openapi_file_says(market, desk, address):
    api = yaml.safe_load((Path(__file__).parents[2] / "docs/desk-api.yaml").read_text())
    for schema in api["components"]["schemas"].values():
        schema["additionalProperties"] = False
    origin, token = address.split("/#")
    settled = next((each for each in desk.auctions() if each.stage == "settled"), None)
    settled = settled or set_before_the_close(market, desk)
    settled.awards(timeout=300)
    still_open = desk.auction(market.list("api"))
    rows = [{"lot": "first", "amount": "2.00", "quantity": "3"}]
    form = {"json": {"kind": "replace", "rows": rows}}
    bodies = {
        "setBook": {"json": {"rows": rows}},
        "put": {"json": {"bids": rows, "withdrawals": [{"lot": "second"}]}},
        "plan": form,
        "send": form,
        "readFile": {"content": "lot,amount\na,1"},
    }
    del api["paths"]["/api/answers/{ticket}"], api["paths"]["/api/answers/{ticket}/drop"]
    with httpx.Client(
        base_url=origin, headers={"authorization": f"Bearer {token}"}, trust_env=False, timeout=60
    ) as http:
        for path, methods in api["paths"].items():
            [(method, operation)] = methods.items()
            name = operation["operationId"]
            auction = settled if name in ("bids", "end", "awards") else still_open
            reply = http.request(method, path.format(auction=auction.id, kind="book"), **bodies.get(name, {}))
            schema = operation["responses"]["200"]["content"]["application/json"]["schema"]
            jsonschema.validate(reply.json(), schema | {"components": api["components"]})


def test_without_a_quorum_no_book_is_confirmed_and_the_next_one_stands(market, desk, address):
    auction = desk.auction(market.list("outage"))
    frozen = [process["pid"] for process in market.gavel("cluster status")["processes"][:2]]
    with Desk(address, timeout=3) as hasty:
        same = hasty.auction("outage")
        try:
            for pid in frozen:
                os.kill(pid, signal.SIGSTOP)
            with pytest.raises(Unconfirmed):
                same.set_book([{"lot": "cable", "amount": 400}])
        finally:
            for pid in frozen:
                os.kill(pid, signal.SIGCONT)
    auction.set_book(BOOK)
    assert standing(auction) == STANDING


def test_an_old_token_is_declined(address):
    with Desk(address + "0") as desk, pytest.raises(Declined, match="new at every start"):
        desk.auctions()
