/** The day's prices, one border at a time. */
import { useMemo, useState } from "preact/hooks";
import type { Hex, Listing, LotResult } from "../client/index.ts";
import { count, money } from "../ui/format.ts";
import { priceAxis } from "./axis.tsx";
import { lotLink } from "./links.ts";

const MINUTE_MS = 60_000;

interface Period {
  position: number;
  name: string;
  /** With the offset that the exchange gave it. */
  start: string;
  fromMs: number;
  toMs: number;
  price: bigint | undefined;
}

/** Each border's divisible lots that say when they deliver, earliest first. */
function periodsByBorder(listing: Listing, results: LotResult[]): Map<string, Period[]> {
  const borders = new Map<string, Period[]>();
  listing.lots.forEach(({ name, product }, position) => {
    if (product?.quantity !== undefined && product.deliveryStart) {
      const { border = "No border", deliveryStart: start, minutes } = product;
      const fromMs = Date.parse(start);
      const periods = borders.get(border) ?? [];
      periods.push({
        position,
        name,
        start,
        fromMs,
        toMs: fromMs + minutes * MINUTE_MS,
        price: results[position]?.cleared?.price,
      });
      borders.set(border, periods);
    }
  });
  for (const periods of borders.values()) {
    periods.sort((a, b) => a.fromMs - b.fromMs);
  }
  return borders;
}

const dayOf = ({ start }: Period) => start.slice(0, 10);
const clockOf = ({ start }: Period) => start.slice(11, 16);

function Bars({ auction, periods }: { auction: Hex; periods: Period[] }) {
  const fromMs = periods[0]?.fromMs ?? 0;
  const toMs = periods.reduce((end, period) => Math.max(end, period.toMs), fromMs);
  const x = (ms: number) => (100 * (ms - fromMs)) / (toMs - fromMs);
  const axis = priceAxis([0n, ...periods.map(({ price }) => price ?? 0n)]);
  const days = [...new Set(periods.map(dayOf))];
  const label = days.length > 2 ? dayOf : clockOf;
  const marked = new Set(
    (days.length > 2 ? [0, 50] : [0, 25, 50, 75]).flatMap(
      (at) => periods.find((period) => x(period.fromMs) >= at) ?? [],
    ),
  );
  return (
    <>
      <div class="plot">
        <svg role="img" aria-label={`The prices of ${count(periods.length, "lot")}. The table below lists them.`}>
          {axis.rules}
          {[...marked].map((period) => (
            <text key={period.position} x={`${x(period.fromMs)}%`} y="100%" dy="22">
              {label(period)}
            </text>
          ))}
          {periods.map(({ position, name, fromMs, toMs, price }) => (
            <a key={position} href={lotLink(auction, position)} tabindex={-1}>
              <title>{`${name}: ${price === undefined ? "not sold" : money(price)}`}</title>
              {price === undefined ? (
                <circle class="out" cx={`${x((fromMs + toMs) / 2)}%`} cy="100%" r="3" />
              ) : (
                <>
                  <rect
                    class="period"
                    x={`${x(fromMs)}%`}
                    width={`${x(toMs) - x(fromMs)}%`}
                    y={`${axis.y(price)}%`}
                    height={`${100 - axis.y(price)}%`}
                  />
                  <line
                    class="stairs"
                    x1={`${x(fromMs)}%`}
                    x2={`${x(toMs)}%`}
                    y1={`${axis.y(price)}%`}
                    y2={`${axis.y(price)}%`}
                  />
                </>
              )}
            </a>
          ))}
        </svg>
      </div>
      <figcaption class="legend muted">
        <span class="stairs">Euros for each MWh</span>
        {periods.some(({ price }) => price === undefined) && <span class="out">Unsold or withdrawn</span>}
        <p>Delivery from {periods[0]?.start.replace("T", " ")}.</p>
      </figcaption>
    </>
  );
}

export function Prices({ auction, listing, results }: { auction: Hex; listing: Listing; results: LotResult[] }) {
  const borders = useMemo(() => periodsByBorder(listing, results), [listing, results]);
  const [chosen, choose] = useState("");
  const [first = ""] = borders.keys();
  const border = borders.has(chosen) ? chosen : first;
  const periods = borders.get(border);
  // The page renders at every pulse, and the bars need not.
  const bars = useMemo(() => periods && <Bars auction={auction} periods={periods} />, [auction, periods]);
  return bars ? (
    <figure class="card">
      <div class="bar">
        <h2>Prices by time of delivery</h2>
        <select aria-label="Border" value={border} onChange={(event) => choose(event.currentTarget.value)}>
          {[...borders.keys()].map((name) => (
            <option key={name} value={name}>
              {name}
            </option>
          ))}
        </select>
      </div>
      {bars}
    </figure>
  ) : null;
}
