/** A picture of the account's curve on each lot that is sold by the megawatt. */
import { useMemo, useState } from "preact/hooks";
import { count, number } from "../ui/format.ts";
import { type Auction, type OwnBid, stands } from "./api.ts";
import { inCurves } from "./curves.ts";
import type { Terms } from "./terms.ts";
import { amount, ask } from "./words.ts";

const ON_A_PAGE = 6;
const MOST_SPOKEN = 12;
const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [300, 170, 52, 290, 20, 148];

const competes = (bid: OwnBid) => stands(bid) || bid.status === "won" || bid.status === "lost";

/** @param bids the dearest first */
function Curve({ lot, bids, offeredMw }: { lot: string; bids: OwnBid[]; offeredMw: number }) {
  let totalMw = 0;
  const steps = bids
    .filter((bid) => bid.amount !== undefined && bid.quantity)
    .map((bid) => {
      const fromMw = totalMw;
      totalMw += bid.quantity ?? 0;
      return { bid, fromMw, toMw: totalMw, words: `${ask(bid)}, ${number(totalMw)} MW in all` };
    });
  const highest = steps[0]?.bid.amount;
  // A small bidder's curve must not shrink to a sliver beside the offer.
  const showsOffer = offeredMw <= 2 * totalMw;
  const x = (mw: number) => LEFT + ((RIGHT - LEFT) * mw) / Math.max(totalMw, showsOffer ? offeredMw : 0, 1);
  const y = (price = "0") => BOTTOM - ((BOTTOM - TOP) * Number(price)) / (Number(highest) || 1);
  const lowest = steps.at(-1)?.bid.amount;
  const unconfirmed = bids.filter(({ state }) => state === "unconfirmed").length;
  const spoken = steps.slice(0, MOST_SPOKEN).map(({ words }) => words);
  return (
    <figure>
      <figcaption>
        <strong>{lot}</strong>
        <span class="muted">
          {count(steps.length, "step")}, {number(totalMw)} MW asked, {number(offeredMw)} offered
          {unconfirmed > 0 && `, ${number(unconfirmed)} unconfirmed`}
          {steps.length < bids.length && `, and ${count(bids.length - steps.length, "unreadable bid")}`}
        </span>
      </figcaption>
      <svg viewBox={`0 0 ${WIDTH} ${HEIGHT}`} role="img" aria-label={`The curve on ${lot}: ${spoken.join("; ")}`}>
        {steps.map(({ bid, fromMw, toMw, words }) => (
          <rect
            key={bid.slot}
            class={bid.state === "unconfirmed" ? "step doubtful" : "step"}
            x={x(fromMw)}
            y={y(bid.amount)}
            width={x(toMw) - x(fromMw)}
            height={Math.max(1, BOTTOM - y(bid.amount))}
          >
            <title>{words + (bid.reference && ` (${bid.reference})`)}</title>
          </rect>
        ))}
        <path class="axis" d={`M${LEFT} ${TOP}V${BOTTOM}H${RIGHT}`} />
        {showsOffer && (
          <>
            <path class="offer" d={`M${x(offeredMw)} ${TOP - 4}V${BOTTOM}`} />
            <text x={x(offeredMw)} y={TOP - 8} text-anchor="end">
              offered
            </text>
          </>
        )}
        {[highest, y(lowest) - TOP > 14 ? lowest : undefined].map(
          (price) =>
            price && (
              <text key={price} x={LEFT - 4} y={y(price) + 4} text-anchor="end">
                {amount(price)}
              </text>
            ),
        )}
        {steps
          .filter(({ fromMw, toMw }) => toMw === totalMw || (x(toMw) - x(fromMw) > 30 && x(totalMw) - x(toMw) > 55))
          .map(({ toMw }) => (
            <text key={toMw} x={x(toMw)} y={BOTTOM + 15} text-anchor="end">
              {number(toMw) + (toMw === totalMw ? " MW" : "")}
            </text>
          ))}
      </svg>
    </figure>
  );
}

export function Curves({ auction, terms, bids }: { auction: Auction; terms: Terms; bids: OwnBid[] }) {
  const [{ query, wanted }, setView] = useState({ query: "", wanted: 0 });
  const byLot = useMemo(() => {
    const curves = new Map<string, OwnBid[]>();
    for (const bid of bids.filter((each) => competes(each) && terms.divisible.has(each.lot))) {
      curves.set(bid.lot, curves.get(bid.lot) ?? []);
      curves.get(bid.lot)?.push(bid);
    }
    return curves;
  }, [bids, terms]);
  if (byLot.size === 0) {
    return null;
  }
  const amended = new Map(auction.changes?.amended.map(({ lot, mw }) => [terms.lots[lot], mw]));
  const typed = query.trim();
  // A lot's whole name finds only that lot, though others begin with it.
  const found = byLot.has(typed)
    ? [typed]
    : terms.lots.filter(
        (lot) => byLot.has(lot) && `${lot} ${terms.borders.get(lot) ?? ""}`.toLowerCase().includes(typed.toLowerCase()),
      );
  const last = Math.max(0, Math.ceil(found.length / ON_A_PAGE) - 1);
  const page = Math.min(wanted, last);
  const shown = found.slice(page * ON_A_PAGE, (page + 1) * ON_A_PAGE);
  return (
    <section class="card" aria-label="Your curves">
      <div class="bar">
        <h2>Your curves</h2>
        {(byLot.size > ON_A_PAGE || query) && (
          <input
            type="search"
            aria-label="Find a curve"
            placeholder="Find a lot or a border"
            value={query}
            onInput={(event) => setView({ query: event.currentTarget.value, wanted: 0 })}
          />
        )}
      </div>
      <div class="curves">
        {shown.map((lot) => (
          <Curve
            key={lot}
            lot={lot}
            bids={inCurves(byLot.get(lot) ?? [], (bid) => bid.amount)}
            offeredMw={amended.get(lot) ?? terms.offeredMw.get(lot) ?? 0}
          />
        ))}
      </div>
      {found.length === 0 && <p class="muted">No curve matches.</p>}
      {last > 0 && (
        <nav class="bar pages" aria-label="Pages of curves">
          <span class="muted">
            {number(page * ON_A_PAGE + 1)}–{number(page * ON_A_PAGE + shown.length)} of {count(found.length, "curve")}
          </span>
          <span class="buttons">
            <button type="button" disabled={page === 0} onClick={() => setView({ query, wanted: page - 1 })}>
              Earlier curves
            </button>
            <button type="button" disabled={page === last} onClick={() => setView({ query, wanted: page + 1 })}>
              Later curves
            </button>
          </span>
        </nav>
      )}
    </section>
  );
}
