/** A real cluster in a temporary folder, driven through the gavel command, and a real browser. */
import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { type Browser, type BrowserContextOptions, chromium, type Page } from "playwright-core";
import { Client, type Clock, Cluster, type Hex, readSeed, Sealer, Validator } from "../src/client/index.ts";
import { pinned } from "../src/client/pinned.ts";
import { choice, see } from "./pages.ts";

const GAVEL = resolve(import.meta.dirname, "../../gavel");
const BROWSERS = [
  process.env.CHROMIUM,
  "/usr/bin/chromium",
  "/usr/bin/google-chrome",
  "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome",
];
const PATIENCE_MS = 90_000;
const STORED_MS = 10_000;

export async function freePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

export class Market {
  readonly dir = mkdtempSync(join(tmpdir(), "gavel-web-"));
  /** Script errors, breaches of the content policy, and requests to another host, from every page, and the local servers' exceptions. */
  readonly faults: string[] = [];
  readonly env = {
    ...process.env,
    GAVEL_CLUSTER: join(this.dir, "gavel-cluster/validator-1/cluster.json"),
    GAVEL_EXCHANGE_KEY: join(this.dir, "gavel-cluster/exchange.key"),
  };
  private readonly servers: { folder: string; child: ChildProcess }[] = [];
  private browser: Promise<Browser> | undefined;

  async gavel(...args: string[]): Promise<string> {
    return (await promisify(execFile)(GAVEL, args, { cwd: this.dir, env: this.env, maxBuffer: 64 << 20 })).stdout;
  }

  file(name: string, lines: string[]): string {
    writeFileSync(join(this.dir, name), lines.join("\n"));
    return join(this.dir, name);
  }

  get cluster(): Cluster {
    return new Cluster(readFileSync(this.env.GAVEL_CLUSTER, "utf8"));
  }

  get client(): Client {
    return new Client(this.cluster, pinned);
  }

  /** Without a clock it only reads. */
  sealer(auction: Hex, account: string, clock?: Clock, Kind = Sealer): Sealer {
    const seed = readSeed(readFileSync(join(this.dir, account, "key-1.json"), "utf8"));
    return new Kind(this.cluster, auction, account, seed, clock);
  }

  board(validator = 1, shard = 0): string {
    const endpoint = this.cluster.members[validator - 1]?.endpoints[shard];
    return `https://${endpoint?.host}:${endpoint?.apiPort}/`;
  }

  async enrol(accounts: string[], funds: string): Promise<void> {
    const made = await Promise.all(accounts.map((name) => this.gavel("account", "create", name, "--json")));
    const keys = made.map((json) => JSON.parse(json)).map(({ account, key }) => `${account},${key}`);
    await this.gavel("exchange", "enrol", this.file("accounts.csv", ["account,key", ...keys]));
    const credits = accounts.map((name) => `${name},${funds}`);
    const file = this.file("credits.csv", ["account,amount", ...credits]);
    await this.gavel("exchange", "credit", file, "--reference", `funds-${accounts[0]}`);
  }

  /** Each lot is "name,reserve,deposit,lowest,highest". */
  async list(name: string, close: string, lots: string[]): Promise<Hex> {
    const file = this.file(`${name}.csv`, ["lot,reserve,deposit,lowest,highest", ...lots]);
    await this.gavel("exchange", "list", file, "--name", name, "--close", close);
    return (await this.client.auction(name)).id;
  }

  /** A `gavel bid` command. */
  bid(folder: string, auction: Hex, ...args: string[]): Promise<string> {
    return this.gavel("bid", ...args, "--account", folder, "--auction", auction);
  }

  /** Copies the account's folder as it is now, and returns the copy. */
  backUp(account: string): string {
    const copy = mkdtempSync(join(this.dir, "backup-"));
    cpSync(join(this.dir, account), copy, { recursive: true });
    return copy;
  }

  /** A folder with nothing but the account's name and first key. */
  bareKey(account: string): string {
    const bare = mkdtempSync(join(this.dir, "bare-"));
    for (const file of ["account.json", "key-1.json"]) {
      cpSync(join(this.dir, account, file), join(bare, file));
    }
    return bare;
  }

  /** The lots and amounts of the bids that count or may, sorted. */
  async standing(folder: string, auction: Hex): Promise<string[]> {
    // The command also lists them when its exit code says that one does not compete, or is unconfirmed.
    const listed = await this.bid(folder, auction, "list", "--json").catch((error) =>
      error.stdout?.startsWith("[") ? error.stdout : Promise.reject(error),
    );
    const bids: Record<string, string>[] = JSON.parse(listed);
    return bids
      .filter(({ state }) => state === "acknowledged" || state === "unconfirmed")
      .map(({ lot, amount }) => `${lot} ${amount}`)
      .sort();
  }

  async killDesk(account: string, signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    const desk = this.servers.findLast(({ folder }) => folder === account);
    assert.ok(desk);
    desk.child.kill(signal);
    await once(desk.child, "exit");
  }

  /** Starts the account's desk, and returns the address that it prints. */
  desk(account: string): Promise<string> {
    return this.serve(account, "desk", "--account", account);
  }

  /** The same for the board that a reader serves itself. */
  ownBoard(): Promise<string> {
    return this.serve("", "board");
  }

  /** Starts a command that runs until the market closes. */
  run(...args: string[]): void {
    this.servers.push({ folder: "", child: spawn(GAVEL, args, { cwd: this.dir, env: this.env, stdio: "ignore" }) });
  }

  private async serve(folder: string, ...args: string[]): Promise<string> {
    const child = spawn(GAVEL, args, { cwd: this.dir, env: this.env, stdio: ["ignore", "pipe", "pipe"] });
    this.servers.push({ folder, child });
    child.stderr.on("data", (text) => /Exception/.test(text) && this.faults.push(String(text)));
    assert.ok(child.stdout);
    for await (const line of createInterface(child.stdout)) {
      return line.slice(line.indexOf("http://"));
    }
    throw new Error(`gavel ${args[0]} stopped`);
  }

  /** Returns what freezes, wakes or kills these validators' processes. */
  async freezer(validators: number[]): Promise<(signal: "SIGSTOP" | "SIGCONT" | "SIGKILL") => void> {
    const all: { validator: number; pid: number }[] = JSON.parse(
      await this.gavel("cluster", "status", "--json"),
    ).processes;
    const pids = all.filter(({ validator, pid }) => validators.includes(validator) && pid > 0).map(({ pid }) => pid);
    return (signal) => {
      for (const pid of pids) {
        process.kill(pid, signal);
      }
    };
  }

  /** Moves every ended auction of a cluster with one shard to the archive, once each validator has stored `latest`. */
  async archiveAll(latest: Hex): Promise<void> {
    const { cluster } = this;
    for (const validator of cluster.members.map((member) => new Validator(cluster, pinned(member)))) {
      const lot = await validator.lot(latest, 0, STORED_MS);
      assert.ok(lot);
      while ((await validator.auction(latest)).stage !== "settled" || !(await validator.rows(lot))) {
        await sleep(100);
      }
    }
    await this.gavel("cluster", "down");
    const configs = cluster.members.map((_, at) => `gavel-cluster/validator-${at + 1}/shard-0/config.json`);
    await Promise.all(
      configs.map((config, at) => this.gavel("validator", "archive", config, "--to", `archive-${at}`, "--keep", "0")),
    );
    await this.gavel("cluster", "up");
  }

  /** Closes the pages, and fails if there was a fault. */
  async endTest(): Promise<void> {
    await Promise.all((await this.browser)?.contexts().map((context) => context.close()) ?? []);
    assert.deepEqual(this.faults.splice(0), []);
  }

  async open(address: string, options: BrowserContextOptions = {}): Promise<Page> {
    const executablePath = BROWSERS.find((path) => path !== undefined && existsSync(path));
    assert.ok(executablePath, "these tests need Chromium: install it, or name it in CHROMIUM");
    this.browser ??= chromium.launch({ executablePath });
    const page = await (await this.browser).newPage({ ignoreHTTPSErrors: true, ...options });
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.faults.push(String(error)));
    page.on("console", (line) => /Content Security Policy|Trusted/.test(line.text()) && this.faults.push(line.text()));
    page.on("request", (request) => {
      if (!request.isNavigationRequest() && new URL(request.url()).origin !== new URL(request.frame().url()).origin) {
        this.faults.push(request.url());
      }
    });
    await page.goto(address);
    return page;
  }

  async openAt(auction: Hex, desk: string): Promise<Page> {
    const page = await this.open(desk);
    await choice(page).selectOption(auction);
    await see(page, "Your bids in");
    return page;
  }

  async close(): Promise<void> {
    await (await this.browser)?.close();
    for (const { child } of this.servers) {
      child.kill();
    }
    if (existsSync(this.env.GAVEL_CLUSTER)) {
      await this.gavel("cluster", "down");
    }
    rmSync(this.dir, { recursive: true });
  }
}
