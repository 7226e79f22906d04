"""Sets books through a desk, for book-speed.sh. Arguments: the desk's address, an auction, rows, and books."""

import random
import sys
import time

import httpx
from gavel_desk import Desk

address, name, rows, books = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
url, token = address.split("#")


def times_ms(send):
    for _ in range(books):
        book = [
            {
                "lot": f"lot-{row % 2000}",
                "amount": f"{random.random() * 100:.2f}",
                "quantity": str(random.randint(1, 50)),
                "reference": f"r{row}",
            }
            for row in range(rows)
        ]
        start = time.monotonic()
        send(book)
        yield round(1000 * (time.monotonic() - start))


def post(book):
    numbered = [{"number": number, **row} for number, row in enumerate(book)]
    reply = http.post(f"{url}api/auctions/{auction.id}/book", json={"rows": numbered, "allow": []})
    assert reply.json().get("verdict") == "confirmed", reply.text


with Desk(address) as desk, httpx.Client(headers={"authorization": f"Bearer {token}"}, timeout=120, trust_env=False) as http:
    auction = desk.auction(name)
    print("desk's API, ms a book:", *times_ms(post))
    print("Python, on the same desk, ms a book:", *times_ms(auction.set_book))
