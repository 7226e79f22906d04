"""Sets books through a desk, for book-speed.sh. Arguments: the desk's address, an auction, rows, and books."""

import random
import statistics
import sys
import time

from gavel_desk import Desk

address, name, rows, books = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])


def report(what, call, times):
    took = []
    for _ in range(times):
        book = [
            {
                "lot": f"lot-{row % 2000}",
                "amount": f"{random.random() * 100:.2f}",
                "quantity": random.randint(1, 50),
                "reference": f"r{row}",
            }
            for row in range(rows)
        ]
        start = time.monotonic()
        call(book)
        took.append(round(1000 * (time.monotonic() - start)))
    tens = [round(statistics.median(took[at : at + 10])) for at in range(0, times, 10)]
    print(f"Python's {what}, ms: first {took[:3]}, median of each ten {tens}, last {took[-1]}, worst {max(took)}")


auction = Desk(address).auction(name)
report("set_book", auction.set_book, books)
report("put_book", auction.put_book, 10)
report("book()", lambda _: auction.book(), 3)
report("put of one row", lambda book: auction.put(book[:1]), 10)
