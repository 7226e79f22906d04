/** All that the account does in one auction. */
import { useContext, useState } from "preact/hooks";
import { count, message } from "../ui/format.ts";
import { usePoll, useWhenChanged } from "../ui/hooks.ts";
import { Notice } from "../ui/parts.tsx";
import { Amended } from "./amended.tsx";
import { Answer } from "./answer.tsx";
import { type Auction, auctionApi, isOutage, type OwnBid, type Waiting, waits } from "./api.ts";
import { hasEnded, lotChanges, useIsPastClose } from "./auction.tsx";
import { Awards } from "./awards.tsx";
import { Bids } from "./bids.tsx";
import { Change } from "./change.tsx";
import { Entering } from "./entering.tsx";
import { tradesEverywhere, You } from "./firm.tsx";
import { type Instructions, isWaiting, type Sent, useInstructions } from "./instructions.ts";
import { FailedChanges, Warnings } from "./notices.tsx";
import { Curves } from "./pictures.tsx";
import { Preview } from "./preview.tsx";
import { Failure, Report } from "./report.tsx";
import { useStatement } from "./statement.ts";
import { type Terms, useTerms } from "./terms.ts";
import { Unsent } from "./unsent.tsx";
import { lines } from "./words.ts";

const RETRY_MS = 5_000;

interface GivingProps {
  auction: Auction;
  terms: Terms;
  bidding: boolean;
  /** Absent until they are known. */
  bids: OwnBid[] | undefined;
  instructions: Instructions;
}

/** The forms, or the preview in their place. It outlives the close, to say what was never sent. */
function Giving({ auction, terms, bidding, bids, instructions }: GivingProps) {
  const { draft, checking, sent, preview, edit, confirm, cancel } = instructions;
  const you = useContext(You);
  const [round, setRound] = useState(0);
  const waiting = bids?.filter(waits).length ?? 0;
  // After a postponement the way round a mistake is to leave bids out, which takes the preview.
  const isFaulty = draft !== undefined && draft.form.kind !== "again" && draft.plan.mistakes.length > 0;
  const shown = isFaulty ? undefined : draft;
  const placing = sent.filter(({ kind, error }) => (kind === "place" || kind === "book") && !error);
  return (
    <>
      {isFaulty && (
        <Answer tone="bad" about={draft}>
          {`Nothing was sent or stored.\n${lines(draft.plan.mistakes, 20)}`}
        </Answer>
      )}
      {checking && !draft && <Notice tone="plain">Checking…</Notice>}
      {shown && !bidding && (
        <Answer tone="bad" about={shown}>
          Not sent: bidding ended while {count(shown.plan.steps.length, "bid")} waited in the preview.
        </Answer>
      )}
      {shown && bidding && (
        <Preview
          terms={terms}
          auction={auction}
          draft={shown}
          checking={checking}
          unsent={sent.filter(isWaiting)}
          onEdit={edit}
          onSend={() => {
            setRound(round + 1);
            confirm(shown);
          }}
          onCancel={cancel}
        />
      )}
      {!shown && bidding && waiting > 0 && (
        <Notice tone="wait">
          <div class="bar">
            <p>You have {count(waiting, "bid")} to place again. A bid that is not placed again does not count.</p>
            {tradesEverywhere(you) && (
              <button type="button" class="primary" onClick={() => preview({ kind: "again", rows: [] })}>
                Preview them again
              </button>
            )}
          </div>
        </Notice>
      )}
      <Entering
        terms={terms}
        auction={auction}
        open={bidding}
        hidden={shown !== undefined}
        bids={bids}
        given={placing.flatMap(({ rows }) => rows)}
        round={round}
        onEdit={cancel}
        onForm={preview}
      />
    </>
  );
}

interface Props {
  auction: Auction;
  /** Absent if the validators have not been heard. */
  clockAheadMs: number | undefined;
  outage: boolean;
  /** Whether the cluster refuses this key. */
  barred: boolean;
  backlog: Waiting[];
  changes: number;
  onChange(): void;
}

export function Trading({ auction, clockAheadMs, outage, barred, backlog, changes, onChange }: Props) {
  const { statement, wasRead, error } = useStatement(auction, changes, onChange);
  const terms = useTerms(auction);
  const you = useContext(You);
  const instructions = useInstructions(
    auction,
    backlog.filter((each) => each.auction === auction.id),
    onChange,
  );
  const { draft, failure, sent, send, cancel, abandon, dismiss } = instructions;
  const [changing, setChanging] = useState<{ bid: OwnBid; shownMs: number }>();
  const pick = (bid: OwnBid) => setChanging({ bid, shownMs: statement?.askedMs ?? 0 });
  const isPastClose = useIsPastClose(auction, clockAheadMs ?? 0);
  const bidding = auction.stage === "open" && !isPastClose;
  // This machine's clock may be fast, and that must not keep the trader from withdrawing.
  const mayChange = bidding || (auction.stage === "open" && clockAheadMs === undefined);
  const settled = auction.stage === "settled";
  const askAwards = async () => (settled ? auctionApi(auction.id).awards() : null);
  const won = usePoll(`${auction.id} ${settled} ${lotChanges(auction)}`, askAwards, RETRY_MS, () => true);
  const bids = statement?.bids ?? [];

  // Its new preview says the same, unless that is clean because the bids had changed.
  const isRetried = ({ id, wasPreviewed }: Sent) =>
    draft?.retries === id && (!wasPreviewed || draft.plan.mistakes.length > 0);

  // That a preview failed in an outage is stale once that is over.
  useWhenChanged(outage, () => !outage && isOutage(failure) && cancel());

  return (
    <>
      {auction.stage === "open" && isPastClose && (
        <Notice tone="plain">
          Bidding has ended{clockAheadMs === undefined && ", by this machine's clock"}. The result comes once the
          validators have recorded the close.
        </Notice>
      )}
      {!hasEnded(auction) && <Amended auction={auction} terms={terms} />}
      {sent
        .filter((each) => !isWaiting(each) && !isRetried(each))
        .map((each) => (
          <Report key={each.id} auction={auction} sent={each} statement={statement} onDismiss={() => dismiss(each)} />
        ))}
      <Unsent unsent={sent.filter(isWaiting)} onDrop={abandon} />
      {failure !== undefined && <Failure error={failure} />}
      {!barred && you.right === "trade" && (
        <Giving
          terms={terms}
          auction={auction}
          bidding={bidding}
          bids={wasRead || bids.length > 0 ? bids : undefined}
          instructions={instructions}
        />
      )}
      {error !== undefined && !outage && <Notice tone="wait">Your bids may be out of date: {message(error)}</Notice>}
      {statement && <Warnings caveats={statement.caveats} outage={outage} />}
      {auction.stage !== "cancelled" && <FailedChanges bids={bids} />}
      {auction.stage === "cancelled" && bids.length > 0 && (
        <Notice tone="plain">None of these bids counts, and every deposit is free.</Notice>
      )}
      {statement && won.value && <Awards terms={terms} awards={won.value} bids={bids} />}
      {won.error !== undefined && !outage && (
        <Notice tone="wait">The result cannot be read yet: {message(won.error)}</Notice>
      )}
      {statement && (
        <Bids
          terms={terms}
          auction={auction}
          statement={statement}
          wasRead={wasRead}
          bidding={bidding}
          awards={won.value ?? undefined}
          onChange={mayChange && !barred && you.right === "trade" ? pick : undefined}
        />
      )}
      {auction.stage !== "cancelled" && <Curves auction={auction} terms={terms} bids={bids} />}
      {changing && (
        <Change
          key={changing.bid.slot}
          terms={terms}
          auction={auction}
          {...changing}
          bids={bids}
          sent={sent}
          onSend={send}
          onPick={pick}
          onClose={() => setChanging(undefined)}
        />
      )}
    </>
  );
}
