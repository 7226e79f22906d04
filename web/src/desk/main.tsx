import "./desk.css";
import { render } from "preact";
import { useCallback, useEffect, useState } from "preact/hooks";
import { date, message, money, span, toMs } from "../ui/format.ts";
import { useClockMs, usePoll } from "../ui/hooks.ts";
import { Figures, Notice } from "../ui/parts.tsx";
import { type Auction, auctionApi, cents, type Overview, overview } from "./api.ts";
import { Bids, Winnings } from "./bids.tsx";
import { Placing } from "./placing.tsx";

/** The bids are on this machine. */
const BIDS_MS = 2_000;
/** An overview takes the word of 2q - n validators, and thousands of desks may be open. */
const OVERVIEW_MS = 60_000;
/** Validators count a deposit as held a moment after its receipt. */
const HELD_AFTER_MS = 2_000;
const RETRY_MS = 5_000;

type Seen = Overview & { clockAheadMs: number };

async function look(): Promise<Seen> {
  const seen = await overview();
  return { ...seen, clockAheadMs: toMs(BigInt(seen.clockNs)) - Date.now() };
}

function Countdown({ auction, clockAheadMs, onEnd }: { auction: Auction; clockAheadMs: number; onEnd(): void }) {
  const closeNs = BigInt(auction.closeNs);
  const leftMs = toMs(closeNs) - useClockMs(clockAheadMs);
  const waiting = auction.stage === "open" && leftMs > 0 ? span(leftMs) : "Closed";
  const ended = { settled: "Settled", cancelled: "Cancelled" }[auction.stage as string];
  const due = leftMs <= 0 && ended === undefined;
  const awaitEnd = async () => {
    if (due) {
      await auctionApi(auction.id).end();
      onEnd();
    }
    return due;
  };
  usePoll(`${auction.id} ${due}`, awaitEnd, RETRY_MS, () => true);
  return (
    <div>
      <p class="large">{ended ?? waiting}</p>
      <p class="muted">{auction.reason ?? `Close: ${date(closeNs)}`}</p>
    </div>
  );
}

function Trading(props: { auction: Auction; changes: number; onChange(): void }) {
  const { auction, changes, onChange } = props;
  const api = auctionApi(auction.id);
  const open = auction.stage === "open";
  const { value: bids, error } = usePoll(`${auction.id} ${auction.stage}`, api.bids, BIDS_MS, () => !open, changes);
  return (
    <>
      {open && <Placing api={api} auction={auction.id} onChange={onChange} />}
      {error !== undefined && <Notice tone="wait">Your bids may be out of date: {message(error)}</Notice>}
      {bids && bids.length > 0 && auction.stage === "settled" && <Winnings bids={bids} />}
      {auction.stage === "cancelled" && (
        <Notice tone="plain">None of these bids counts, and every deposit is free.</Notice>
      )}
      {bids && <Bids api={api} bids={bids} open={open} onChange={onChange} />}
    </>
  );
}

function Account({ seen, changes, onChange }: { seen: Seen; changes: number; onChange(): void }) {
  const [chosen, setChosen] = useState<string>();
  const { auctions } = seen;
  const auction =
    auctions.find(({ id }) => id === chosen) ?? auctions.find(({ stage }) => stage === "open") ?? auctions.at(-1);
  // Once shown, an auction stays until the trader picks another.
  useEffect(() => setChosen(auction?.id), [auction?.id]);
  return (
    <>
      <h1>{seen.account}</h1>
      {seen.suspended && <Notice tone="wait">The exchange has suspended this account from later auctions.</Notice>}
      <div class="pair">
        <section class="card" aria-label="Auction">
          {auction ? (
            <div class="bar">
              <Countdown auction={auction} clockAheadMs={seen.clockAheadMs} onEnd={onChange} />
              <select
                aria-label="Auction"
                value={auction.id}
                onChange={(event) => setChosen(event.currentTarget.value)}
              >
                {auctions.toReversed().map(({ id, name, stage }) => (
                  <option key={id} value={id}>
                    {stage === "cancelled" ? `${name} (cancelled)` : name}
                  </option>
                ))}
              </select>
            </div>
          ) : (
            <p>No auction is listed yet.</p>
          )}
        </section>
        <section class="card funds" aria-label="Funds">
          <Figures
            figures={{
              Free: money(cents(seen.free)),
              "Held as deposits": money(cents(seen.held)),
              "Charged so far": money(cents(seen.charged)),
            }}
          />
        </section>
      </div>
      {auction && <Trading key={auction.id} auction={auction} changes={changes} onChange={onChange} />}
    </>
  );
}

function Desk() {
  const [changes, setChanges] = useState(0);
  const { value: seen, error } = usePoll("overview", look, OVERVIEW_MS, undefined, changes);
  const refresh = useCallback(() => setChanges((before) => before + 1), []);
  useEffect(() => {
    addEventListener("focus", refresh);
    return () => removeEventListener("focus", refresh);
  }, [refresh]);
  useEffect(() => {
    const retry = error === undefined ? undefined : setTimeout(refresh, RETRY_MS);
    return () => clearTimeout(retry);
  }, [error, refresh]);
  const changed = () => {
    refresh();
    setTimeout(refresh, HELD_AFTER_MS);
  };
  return (
    <>
      <header>
        <div class="bar">
          <span class="brand">
            Gavel <span>· desk</span>
          </span>
          {seen && (
            <a href={seen.board} target="_blank" rel="noreferrer">
              Open the board
            </a>
          )}
        </div>
      </header>
      <main>
        {error !== undefined && <Notice tone="bad">{message(error)}</Notice>}
        {seen && <Account seen={seen} changes={changes} onChange={changed} />}
      </main>
      <footer>Bids are sealed on this machine, and each receipt is verified against your cluster file.</footer>
    </>
  );
}

render(<Desk />, document.body);
