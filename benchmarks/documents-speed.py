#!/usr/bin/env python3
"""Times `gavel bid preview` on bid documents, from start to exit. Usage: documents-speed.py [POINTS...]"""
import subprocess
import sys
import tempfile
import time
from pathlib import Path

STEPS = 100
TIME = "<start>2027-10-30T22:00Z</start><end>2027-10-31T23:00Z</end>"


def series(number):
    points = "".join(
        f"<Point><position>{at + 1}</position><quantity>{1 + (number * at) % 90}</quantity>"
        f"<price.amount>{(number * 37 + at * 11) % 9000 / 100}</price.amount></Point>\n"
        for at in range(STEPS)
    )
    return f"""<Bid_TimeSeries><mRID>B{number}</mRID><auction.mRID>day</auction.mRID><businessType>A42</businessType>
<in_Domain.mRID>10YAREA-{number % 20:08}</in_Domain.mRID><out_Domain.mRID>10YNORTH-------T</out_Domain.mRID>
<quantity_Measurement_Unit.name>MAW</quantity_Measurement_Unit.name><currency_Unit.name>EUR</currency_Unit.name>
<price_Measurement_Unit.name>MWH</price_Measurement_Unit.name><divisible>A01</divisible><blockBid>A02</blockBid>
<Period><timeInterval>{TIME}</timeInterval><resolution>PT15M</resolution>{points}</Period></Bid_TimeSeries>"""


def document(points):
    return f"""<Bid_MarketDocument xmlns="urn:iec62325.351:tc57wg16:451-3:biddocument:7:1">
<mRID>D{points}</mRID><revisionNumber>1</revisionNumber><type>A24</type>
<receiver_MarketParticipant.mRID>11XVELTGRID----B</receiver_MarketParticipant.mRID>
<period.timeInterval>{TIME}</period.timeInterval>
<subject_MarketParticipant.mRID>11XHYDRO-------N</subject_MarketParticipant.mRID>
{"".join(map(series, range(points // STEPS)))}</Bid_MarketDocument>"""


if __name__ == "__main__":
    gavel = Path(__file__).parent.parent / "gavel"
    with tempfile.TemporaryDirectory() as folder:
        for count in map(int, sys.argv[1:] or [100, 10_000, 100_000]):
            file = Path(folder, "bids.xml")
            file.write_text(document(count))
            seconds = []
            for _ in range(5):
                start = time.monotonic()
                subprocess.run([gavel, "bid", "preview", file], check=True, stdout=subprocess.DEVNULL)
                seconds.append(time.monotonic() - start)
            print(f"{count} points: {min(seconds):.2f} to {max(seconds):.2f} s")
