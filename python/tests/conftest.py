"""A real cluster of four validators, and one account's desk."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from gavel_desk import Desk

GAVEL = Path(__file__).parents[2] / "gavel"
LOTS = """lot,quantity,reserve,minutes,delivery_start,border,highest
first,100,0.00,15,2027-03-02T00:00+01:00,DE>FR,500
second,100,1.00,15,2027-03-02T00:15+01:00,DE>FR,500
cable,,1.00,,,,500
"""


class Market:
    def __init__(self, folder):
        self.folder = folder
        self.env = os.environ | {
            "GAVEL_CLUSTER": str(folder / "gavel-cluster/validator-1/cluster.json"),
            "GAVEL_EXCHANGE_KEY": str(folder / "gavel-cluster/exchange.key"),
        }

    def start(self, command):
        return subprocess.Popen(
            [GAVEL, *command.split()], cwd=self.folder, env=self.env, stdout=subprocess.PIPE, text=True
        )

    def gavel(self, command):
        with self.start(command + " --json") as process:
            output = process.stdout.read()
        assert process.returncode == 0, output
        return json.loads(output)

    def file(self, name, text):
        (self.folder / name).write_text(text)
        return name

    def enrol(self, account, funds):
        key = self.gavel(f"account create {account}")["key"]
        self.gavel("exchange enrol " + self.file("accounts.csv", f"account,key\n{account},{key}"))
        self.gavel("exchange credit --reference 1 " + self.file("credits.csv", f"account,amount\n{account},{funds}"))

    def list(self, name, close="+2h", collateral="limit", lots=LOTS, disclosure="public"):
        file = self.file("lots.csv", lots)
        rules = f"--collateral {collateral} --disclosure {disclosure} --allow past,resale"
        self.gavel(f"exchange list {file} --name {name} --close {close} {rules}")
        return name


@pytest.fixture(scope="session")
def market(tmp_path_factory):
    market = Market(tmp_path_factory.mktemp("market"))
    market.gavel("cluster up --validators 4")
    yield market
    market.gavel("cluster down")


@pytest.fixture(scope="session")
def address(market):
    market.enrol("hydro", 10_000)
    with market.start("desk --account hydro") as process:
        yield process.stdout.readline().split()[-1]
        process.terminate()


@pytest.fixture
def desk(address):
    with Desk(address) as desk:
        yield desk
