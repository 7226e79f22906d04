/**
 * Times each way to trade on a cluster on this machine, and then checks every bid against the verified result.
 * Arguments: the validators (21), and the seconds until the close (75). Every account has just the funds that its bids need.
 * With 0 seconds it checks only the receipts. To time an older release, copy this file and benchmarks/ into its checkout.
 */
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { existsSync } from "node:fs";
import { join, resolve } from "node:path";
import { promisify } from "node:util";
import type { Form, Outcome } from "../src/desk/api.ts";
import { confirmed } from "../src/desk/instructions.ts";
import { Market } from "../test/market.ts";

const [validators = "21", seconds = "75"] = process.argv.slice(2);
const ROOT = resolve(import.meta.dirname, "../..");
const INSTALLED = join(ROOT, "target/gavel");
const CHANGES_MANY = existsSync(join(ROOT, "client/src/main/java/gavel/client/trader/Repricing.java"));
const [LOTS, DEPOSIT, ROWS, SCRIPTED] = [2_000, 200, 10_000, 500];
const MOST_BIDS = {
  warm: 20_000,
  few: 30,
  sealed: 15_000,
  placing: 15_000,
  threads: 2_000,
  call: 2_000,
  cli: ROWS,
  desk: ROWS,
  ts: SCRIPTED,
};
type Account = keyof typeof MOST_BIDS;

const market = new Market();
const figures: string[] = [];
/** How many bids of each account must be in the running at the end, and at what amount. */
const expected = new Map<Account, [number, number]>();
const upTo = (count: number) => Array.from({ length: count }, (_, at) => at);
const rows = (count: number, amount: number) => [
  "lot,amount,reference",
  ...upTo(count).map((at) => `lot-${at % LOTS},${amount},r${at}`),
];
const run = (command: string, ...args: string[]) =>
  promisify(execFile)(command, args, { cwd: market.dir, maxBuffer: 256 << 20 }).then(({ stdout }) => stdout);
const clusterFile = join(market.dir, "gavel-cluster/validator-1/cluster.json");
const bid = (account: Account, ...args: string[]) =>
  run(join(INSTALLED, "bin/gavel"), "bid", ...args, "--cluster", clusterFile, "--account", account, "--auction", "day");

async function timed<T>(what: string, work: () => Promise<T>): Promise<T> {
  const start = performance.now();
  const result = await work();
  figures.push(`${what}: ${Math.round(performance.now() - start)}`);
  return result;
}

async function program(what: string, source: string, account: Account, count: number, mode: string) {
  const output = await run(
    "bash",
    ...["-c", `source "$0/libexec/java.sh"; find_java javac; exec "$JAVA_HOME/bin/java" "$@"`, INSTALLED],
    `@${INSTALLED}/libexec/common.options`,
    `-Djava.library.path=${INSTALLED}/native:${INSTALLED}/native/META-INF/native`,
    ...["-cp", `${INSTALLED}/lib/*`, join(ROOT, "benchmarks", source), clusterFile, account, "day", `${count}`, mode],
  );
  const rounds = output.trim().split("\n");
  figures.push(`${what}, by round: ${rounds.join(" ")}`);
  expected.set(account, mode === "place" ? [count * rounds.length, 100] : [count, 100 - rounds.length]);
}

async function commandLine() {
  await timed("command line, 10,000 new", () => bid("cli", "send", market.file("new.csv", rows(ROWS, 100))));
  expected.set("cli", [ROWS, 100]);
  if (CHANGES_MANY) {
    const [prices, gone] = [market.file("prices.csv", rows(ROWS, 90)), market.file("gone.csv", rows(ROWS, 90))];
    await timed("command line, re-price 10,000", () => bid("cli", "replace", "--file", prices));
    await timed("command line, withdraw 10,000", () => bid("cli", "withdraw", "--file", gone));
    expected.set("cli", [0, 90]);
  }
}

/** The page's three requests: the file, its preview, and what that confirms. */
async function desk(auction: string) {
  const address = new URL(await market.desk("desk"));
  const post = async (route: string, body: string) => {
    const headers = { authorization: `Bearer ${address.hash.slice(1)}` };
    const reply = await fetch(`${address.origin}/api/${route}`, { method: "POST", headers, body });
    assert.equal(reply.status, 200);
    return reply.json();
  };
  const give = async (kind: Form["kind"], amount: number) => {
    const form = await post(`files/${kind}`, rows(ROWS, amount).join("\n"));
    const plan = await post(`auctions/${auction}/plan`, JSON.stringify(form));
    const sent = confirmed({ form, plan, overrides: false });
    const outcome: Outcome = await post(`auctions/${auction}/send`, JSON.stringify(sent));
    assert.equal(outcome.rows.filter(({ verdict }) => verdict === "done").length, ROWS);
  };
  await give("place", 100);
  await timed("desk, re-price 10,000", () => give("replace", 90));
  await timed("desk, withdraw 10,000", () => give("withdraw", 90));
  expected.set("desk", [0, 90]);
}

async function checkResult(auction: string, slots: string[]) {
  const { client } = market;
  await client.result(auction);
  const revealed = (await Promise.all(upTo(5).map((lot) => client.rows(auction, lot)))).flat();
  const scripted = revealed.filter(({ amount, status }) => amount === 7_700n && status === "lost");
  assert.deepEqual(scripted.map(({ slot }) => slot).sort(), slots.sort());
  await market.gavel("exchange", "settlement");
  for (const [account, [count, amount]] of expected) {
    const bids: { amount: string; state: string; status: string }[] = JSON.parse(await bid(account, "list", "--json"));
    assert.deepEqual(
      bids
        .filter(({ state }) => state !== "withdrawn" && state !== "replaced")
        .map((own) => [own.amount, /^(won|lost)$/.test(own.status)]),
      upTo(count).map(() => [`${amount}.00`, true]),
    );
  }
  figures.push("Every bid is in the result as it should be.");
}

try {
  await market.gavel("cluster", "up", "--validators", validators);
  await market.gavel("prepare");
  await market.enrol(Object.keys(MOST_BIDS), `${DEPOSIT}`);
  const credits = Object.entries(MOST_BIDS).map(([account, bids]) => `${account},${(bids - 1) * DEPOSIT}`);
  await market.gavel(
    "exchange",
    "credit",
    market.file("more.csv", ["account,amount", ...credits]),
    ...(CHANGES_MANY ? ["--reference", "more"] : []),
  );
  const auction = await market.list(
    "day",
    seconds === "0" ? "+1h" : `+${seconds}s`,
    upTo(LOTS).map((lot) => `lot-${lot},1,${DEPOSIT},,`),
  );
  // Validators that have run all day are not cold.
  await bid("warm", "send", market.file("warm.csv", rows(MOST_BIDS.warm, 100)));

  await program("Trader, 10 new", "TraderSpeed.java", "few", 10, "place");
  await program("Bidding, 5,000 already sealed", "TraderSpeed.java", "sealed", 5_000, "send");
  expected.delete("sealed");
  await program("Trader, 5,000 new", "TraderSpeed.java", "placing", 5_000, "place");
  await timed("command line, re-price 1", () => bid("warm", "replace", "r0", "100", "--deposit", "150"));
  await commandLine();
  if (CHANGES_MANY) {
    await program("Trader, re-price 2,000 in one call", "OneCallSpeed.java", "call", 2_000, "reprice");
    await desk(auction);
  }
  const { client } = market;
  const slots = await timed("TypeScript, seal and place 500", async () => {
    const sealer = market.sealer(auction, "ts", await client.clock());
    const entries = upTo(SCRIPTED).map((at) =>
      sealer.bid({ lot: at % 5, line: at + 1, amountCents: 7_700n, depositCents: 20_000n }),
    );
    for (const fate of await Promise.all(entries.map((entry) => client.place(entry)))) {
      assert.equal(fate.type, "acknowledged");
    }
    return entries.map(({ slot }) => slot);
  });
  await program("Trader, re-price 2,000 from as many threads", "TraderSpeed.java", "threads", 2_000, "reprice");

  if (seconds !== "0") {
    await checkResult(auction, slots);
  }
} finally {
  await market.close();
  console.log(["In milliseconds:", ...figures].join("\n"));
}
