import "./desk.css";
import { render } from "preact";
import { useCallback, useEffect, useState } from "preact/hooks";
import { message, money, time, toMs } from "../ui/format.ts";
import { useAfter, usePoll, useWhenChanged } from "../ui/hooks.ts";
import { Figures, Notice } from "../ui/parts.tsx";
import { cents, firm, isOutage, type Overview, overview, storedOverview } from "./api.ts";
import { AuctionCard, useChoice, useQuorum } from "./auction.tsx";
import { Elsewhere } from "./elsewhere.tsx";
import { ANYBODY, Colleagues, rights, You } from "./firm.tsx";
import { Trading } from "./trading.tsx";
import { useBacklog } from "./unsent.tsx";
import { sentence } from "./words.ts";

const OVERVIEW_MS = 60_000;
/** A change is pushed a moment after its receipt. */
const HELD_AFTER_MS = 2_000;
const RETRY_MS = 5_000;
/** How long the page waits for the validators before it shows what the desk last heard. */
const HEARD_AFTER_MS = 2_000;

/** `clockAheadMs` is how far the validators' clocks are ahead of this machine's, if they have been heard. */
type Seen = Overview & { clockAheadMs: number | undefined };

const timed = (said: Overview): Seen => ({
  ...said,
  clockAheadMs: said.clockNs === undefined ? undefined : toMs(BigInt(said.clockNs)) - Date.now(),
});

let hasLooked = false;

/** After the first, what the validators have pushed will do. */
async function look() {
  const seen = timed(await overview(hasLooked));
  hasLooked = true;
  return seen;
}

const recall = async () => timed(await storedOverview());

interface AccountProps {
  seen: Seen;
  /** Why it could not be read again. */
  error: unknown;
  /** Whether it is only what the desk had heard before the page was opened. */
  isRecalled: boolean;
  changes: number;
  onChange(): void;
}

function Account({ seen, error, isRecalled, changes, onChange }: AccountProps) {
  const { auctions, funds, refusal } = seen;
  const figure = (name: "free" | "held" | "charged") => (funds?.[name] ? money(cents(funds[name])) : "Not known");
  const [auction, choose] = useChoice(auctions, (funds ?? refusal) !== undefined);
  const { quorum, asOfNs } = useQuorum(auction, auctions, onChange);
  const backlog = useBacklog(changes);
  const outage = !quorum || isOutage(error);
  useWhenChanged(quorum, onChange);
  return (
    <>
      <h1>{seen.account}</h1>
      {refusal && <Notice tone="bad">{sentence(refusal)}</Notice>}
      {outage && (
        <Notice tone="bad">
          The validators have lost their quorum, or this machine cannot reach them. Until that ends, nothing gets a
          receipt, and this page may be out of date. The close does not move, and bids that have a receipt still count.
        </Notice>
      )}
      {error !== undefined && !isOutage(error) && (
        <Notice tone="bad">This page may be out of date: {message(error)}</Notice>
      )}
      {isRecalled && error === undefined && !outage && (
        <Notice tone="wait">Waiting for the validators. The auctions may be out of date.</Notice>
      )}
      <div class="pair">
        <AuctionCard
          auctions={auctions}
          auction={auction}
          clockAheadMs={seen.clockAheadMs ?? 0}
          onChoose={choose}
          onEnd={onChange}
        />
        <section class="card funds" aria-label="Funds">
          <Figures
            figures={{
              Free: figure("free"),
              "Held as deposits": figure("held"),
              "Charged so far": figure("charged"),
            }}
          />
          {asOfNs && <p class="muted">Includes what other machines sent until {time(BigInt(asOfNs))}.</p>}
        </section>
      </div>
      <Elsewhere auctions={auctions} shown={auction} backlog={backlog} onChoose={choose} onChange={onChange} />
      {auction && (
        <Trading
          key={auction.id}
          auction={auction}
          clockAheadMs={seen.clockAheadMs}
          outage={outage}
          barred={refusal !== undefined}
          backlog={backlog}
          changes={changes}
          onChange={onChange}
        />
      )}
    </>
  );
}

function Desk() {
  const [changes, setChanges] = useState(0);
  const { value: current, error } = usePoll("overview", look, OVERVIEW_MS, undefined, changes);
  const { value: recalled } = usePoll("heard", recall, RETRY_MS, () => true);
  const slow = useAfter("overview", HEARD_AFTER_MS);
  const seen = current ?? (slow && recalled?.auctions.length ? recalled : undefined);
  const { value: people } = usePoll("firm", firm, RETRY_MS, undefined, changes);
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
          {people && people.log.length > 0 && (
            <span class="muted">
              {people.you.name} {rights(people.you)}
            </span>
          )}
          {seen && (
            <a href={seen.board} target="_blank" rel="noreferrer">
              Open the board
            </a>
          )}
        </div>
      </header>
      <main>
        {seen ? (
          <You.Provider value={people?.you ?? ANYBODY}>
            <Account seen={seen} error={error} isRecalled={!current} changes={changes} onChange={changed} />
            {people && <Colleagues firm={people} auctions={seen.auctions} />}
          </You.Provider>
        ) : error !== undefined ? (
          <Notice tone="bad">
            Your account cannot be shown: {isOutage(error) ? "too few validators can be reached." : message(error)}
          </Notice>
        ) : (
          slow && <Notice tone="wait">Waiting for the validators.</Notice>
        )}
      </main>
      <footer>Bids are sealed on this machine, and each receipt is verified against your cluster file.</footer>
    </>
  );
}

render(<Desk />, document.body);
