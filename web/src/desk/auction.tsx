/** Which auction the page is about, and where it stands. */
import { useEffect, useRef, useState } from "preact/hooks";
import { date, span, toMs } from "../ui/format.ts";
import { useClockMs, usePoll } from "../ui/hooks.ts";
import { Notice } from "../ui/parts.tsx";
import { type Auction, auctionApi, pulse } from "./api.ts";

const PULSE_MS = 2_000;
const RETRY_MS = 5_000;

const STAGES = { open: "open", closed: "closed", unlocked: "closed", settled: "settled", cancelled: "cancelled" };

export const hasEnded = ({ stage }: Auction) => stage === "settled" || stage === "cancelled";

/**
 * Once shown, an auction stays until the trader picks another, across reloads too. Between two open ones it never guesses.
 *
 * @param current whether the list is. What an old one suggests is not kept
 */
export function useChoice(auctions: Auction[], current: boolean): [Auction | undefined, (id: string) => void] {
  const [chosen, setChosen] = useState(sessionStorage.getItem("auction"));
  const choose = (id: string) => {
    sessionStorage.setItem("auction", id);
    setChosen(id);
  };
  const open = auctions.filter(({ stage }) => stage === "open");
  const auction =
    auctions.find(({ id }) => id === chosen) ?? (open.length > 1 ? undefined : (open[0] ?? auctions.at(-1)));
  useEffect(() => {
    if (auction && current) {
      choose(auction.id);
    }
  }, [auction?.id, current]);
  return [auction, choose];
}

/** The cancelled listings that this one takes the place of. */
export function cancelledBefore(auction: Auction, auctions: Auction[]): Auction[] {
  const before = auctions.slice(0, auctions.indexOf(auction)).filter(({ name }) => name === auction.name);
  return before.slice(before.findLastIndex(({ stage }) => stage !== "cancelled") + 1);
}

/**
 * Whether the validators have a quorum. It calls `onNews` when one says that the auction was cancelled or listed again, and
 * has the desk ask that one what other copies of the folder have sent.
 */
export function useQuorum(auction: Auction | undefined, auctions: Auction[], onNews: () => void): boolean {
  const name = auction?.name ?? "";
  const { value } = usePoll(name, async () => (name === "" || document.hidden ? undefined : pulse(name)), PULSE_MS);
  const glancing = useRef(false);
  useEffect(() => {
    if (value?.witness !== undefined && auction && !hasEnded(auction) && !glancing.current) {
      glancing.current = true;
      // Trouble shows in the comparisons and the reads of the folder.
      const done = () => {
        glancing.current = false;
      };
      auctionApi(auction.id).glance(value.witness).then(done, done);
    }
    const latest = value?.latest;
    const known = auctions.find(({ id }) => id === latest?.id);
    if (latest && (!known || (latest.stage === "cancelled" && !hasEnded(known)))) {
      onNews();
    }
  }, [value]);
  return value === undefined || value.witness !== undefined;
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
      <p class="muted">
        {auction.reason === undefined ? `Close: ${date(closeNs)}` : `The exchange's reason: “${auction.reason}”`}
      </p>
    </div>
  );
}

interface CardProps {
  auctions: Auction[];
  auction: Auction | undefined;
  clockAheadMs: number;
  onChoose(id: string): void;
  onEnd(): void;
}

export function AuctionCard({ auctions, auction, clockAheadMs, onChoose, onEnd }: CardProps) {
  return (
    <section class="card" aria-label="Auction">
      {auctions.length === 0 ? (
        <p>No auction is listed yet.</p>
      ) : (
        <div class="bar">
          {auction ? (
            <Countdown auction={auction} clockAheadMs={clockAheadMs} onEnd={onEnd} />
          ) : (
            <p>More than one auction is open.</p>
          )}
          <select
            aria-label="Auction"
            value={auction?.id ?? ""}
            onChange={(event) => onChoose(event.currentTarget.value)}
          >
            {!auction && <option value="">Choose an auction</option>}
            {auctions.toReversed().map(({ id, name, stage }) => (
              <option key={id} value={id}>
                {name} ({STAGES[stage]})
              </option>
            ))}
          </select>
        </div>
      )}
    </section>
  );
}

/** Leads to the auctions that take bids or, from one that was postponed, to its new listing. */
export function OpenAuctions(props: { auctions: Auction[]; shown: Auction | undefined; onChoose(id: string): void }) {
  const { auctions, shown, onChoose } = props;
  const open = auctions.filter(({ stage }) => stage === "open");
  const again = shown && open.find((auction) => cancelledBefore(auction, auctions).includes(shown));
  return (again ? [again] : open).map(({ id, name, closeNs }) => (
    <Notice key={id} tone={again ? "wait" : "plain"}>
      <div class="bar">
        <p>
          {name} is {again ? "listed again" : "open"}, and closes on {date(BigInt(closeNs))}.
        </p>
        <button type="button" class={again ? "primary" : ""} onClick={() => onChoose(id)}>
          Go to {again ? "the new listing" : name}
        </button>
      </div>
    </Notice>
  ));
}
