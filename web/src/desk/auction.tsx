/** Which auction the page is about, and where it stands. */
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { date, span, toMs } from "../ui/format.ts";
import { useClockMs, usePoll } from "../ui/hooks.ts";
import { type Auction, auctionApi } from "./api.ts";

const PULSE_MS = 2_000;
const RETRY_MS = 5_000;
const TICK_MS = 250;

const STAGES = { open: "open", closed: "closed", unlocked: "closed", settled: "settled", cancelled: "cancelled" };

export const hasEnded = ({ stage }: Auction) => stage === "settled" || stage === "cancelled";

/** It rises with each withdrawal of lots, amendment and curtailment. */
export const lotChanges = ({ withdrawn, changes }: Auction) =>
  (withdrawn?.length ?? 0) + (changes?.amendments ?? 0) + (changes?.curtailedAt.length ?? 0);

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
  // A later effect would undo a choice that the trader has made meanwhile.
  useLayoutEffect(() => {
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
 * Whether the validators have a quorum, and how old the view is. It calls `onNews` when one says that an auction was cancelled or listed again, or that its lots have changed. Every
 * second question is about the auction that is shown, and the rest are about the other open ones in turn.
 */
export function useQuorum(shown: Auction | undefined, auctions: Auction[], onNews: () => void) {
  const others = auctions.filter((auction) => auction.stage === "open" && auction !== shown);
  const turns = shown ? (others.length === 0 ? [shown] : others.flatMap((other) => [shown, other])) : others;
  const turn = useRef(0);
  const ask = async () => {
    const auction = turns[turn.current++ % turns.length];
    return auction && !document.hidden ? auctionApi(auction.id).pulse() : undefined;
  };
  const { value } = usePoll("pulse", ask, PULSE_MS, undefined, turns.map(({ id }) => id).join());
  useEffect(() => {
    const latest = value?.latest;
    const known = auctions.find(({ id }) => id === latest?.id);
    if (
      latest &&
      (!known || lotChanges(latest) > lotChanges(known) || (latest.stage === "cancelled" && !hasEnded(known)))
    ) {
      onNews();
    }
  }, [value]);
  return { quorum: value === undefined || value.witness !== undefined, asOfNs: value?.asOfNs };
}

/** Whether its close has passed. Without a quorum the stage stays open, so only a clock can tell. */
export function useIsPastClose({ closeNs }: Auction, clockAheadMs: number): boolean {
  const isPast = () => toMs(BigInt(closeNs)) <= Date.now() + clockAheadMs;
  const [, setPast] = useState(isPast);
  useEffect(() => {
    const timer = setInterval(() => setPast(isPast()), TICK_MS);
    return () => clearInterval(timer);
  }, [closeNs, clockAheadMs]);
  return isPast();
}

/** Listings of one name differ by their close. */
function label(auction: Auction, auctions: Auction[]): string {
  const isAmbiguous = auctions.some((other) => other !== auction && other.name === auction.name);
  return `${auction.name} (${STAGES[auction.stage]}${isAmbiguous ? `, close ${date(BigInt(auction.closeNs))}` : ""})`;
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
            {auctions.toReversed().map((each) => (
              <option key={each.id} value={each.id}>
                {label(each, auctions)}
              </option>
            ))}
          </select>
        </div>
      )}
    </section>
  );
}
