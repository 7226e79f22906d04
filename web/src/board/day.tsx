/** Where the day stands: the countdown, the stage and the quorum. */
import { useContext } from "preact/hooks";
import type { AuctionInfo, Cluster, Status } from "../client/index.ts";
import { date, span, toMs } from "../ui/format.ts";
import { useClockMs } from "../ui/hooks.ts";
import { Pill } from "../ui/parts.tsx";
import { isCutOff, shortOfQuorum, silent, whatIsMissing } from "./explain.ts";
import { auctionLink } from "./links.ts";
import { OutOfDate } from "./proved.tsx";
import { type Pulse, serverOf } from "./source.ts";

const STEPS = ["Bidding", "Closing", "Opening", "Results"];

interface Props {
  cluster: Cluster;
  pulse: Pulse;
  auction: AuctionInfo;
  hasResult: boolean;
}

function stageOf({ cluster, pulse, auction, hasResult }: Props, leftMs: number, outOfDate: boolean) {
  if (auction.stage === "cancelled") {
    return {
      step: undefined,
      headline: "Cancelled",
      detail: `No bid opens, and every deposit is free. The exchange's reason: “${auction.reason}”`,
    };
  }
  if (auction.stage === "settled") {
    return { step: 3, headline: "Settled", detail: "Winners are charged, and every other deposit is free." };
  }
  if (hasResult) {
    return { step: 3, headline: "Results are in", detail: "Settlement follows in a moment." };
  }
  const bidding = auction.stage === "open" && leftMs > 0;
  if (outOfDate) {
    return bidding
      ? { step: 0, headline: span(leftMs), detail: "until the close, unless it has been cancelled since." }
      : { step: undefined, headline: "Past the close", detail: "This page cannot tell what has happened since." };
  }
  if (bidding) {
    const risk = serverOf(cluster, pulse)
      ? "this validator can give no receipt, and may have missed a cancellation"
      : "no bid gets a receipt, and this page may have missed a cancellation";
    const outage = shortOfQuorum(cluster, pulse) ? ` Without a quorum ${risk}. The close does not move.` : "";
    return { step: 0, headline: span(leftMs), detail: `until the close. Every bid and reserve is sealed.${outage}` };
  }
  const detail = whatIsMissing(cluster, auction, pulse);
  if (isCutOff(cluster, pulse)) {
    return { step: undefined, headline: "Past the close", detail };
  }
  return { step: auction.stage === "open" ? 1 : 2, headline: "Still sealed", detail };
}

/** A name is listed once at a time, so the auctions of one name come in the order of their listings. */
function nextListing({ id, name }: AuctionInfo, { auctions = [] }: Pulse): AuctionInfo | undefined {
  const namesakes = auctions.filter((auction) => auction.name === name);
  return namesakes[namesakes.findIndex((auction) => auction.id === id) + 1];
}

function Stage(props: Props) {
  const { cluster, auction, pulse, hasResult } = props;
  const server = serverOf(cluster, pulse);
  const again = auction.stage === "cancelled" ? nextListing(auction, pulse) : undefined;
  const leftMs = toMs(auction.closeNs) - useClockMs(pulse.clockAheadMs);
  const { step, headline, detail } = stageOf(props, leftMs, useContext(OutOfDate));
  return (
    <section class="card" aria-label="Stage">
      <div>
        <p class="large" role={step === 0 ? "timer" : undefined}>
          {headline}
        </p>
        <p class="muted" role="status">
          {detail}
        </p>
      </div>
      {again && (
        <p>
          <a href={auctionLink(again.id)}>It was listed again, to close on {date(again.closeNs)}.</a>
        </p>
      )}
      {step !== undefined && (
        <ol class="steps">
          {STEPS.map((name, at) => (
            <li key={name} class={at <= step ? "reached" : ""} aria-current={at === step ? "step" : undefined}>
              {name}
            </li>
          ))}
        </ol>
      )}
      <p class="muted">
        {auction.stage === "cancelled" ? "It was to close" : "Close"}: {date(auction.closeNs)}
        {server && !hasResult && `. The stage and the time are the word of ${server} alone.`}
      </p>
    </section>
  );
}

export function Quorum({ cluster, pulse }: { cluster: Cluster; pulse: Pulse }) {
  if (useContext(OutOfDate)) {
    return (
      <section class="card" aria-label="Validators">
        <div class="bar">
          <h2>Validators</h2>
          <Pill tone="wait">Unknown</Pill>
        </div>
        <p class="muted">The page cannot tell who is reachable until it gets answers again.</p>
      </section>
    );
  }
  // Every shard needs a quorum of its own, so the weakest decides.
  const { voting, shard } = pulse.shards.reduce<Status>(
    (weakest, status) => (status && status.voting.length < weakest.voting.length ? status : weakest),
    pulse.shards[0],
  );
  const spare = voting.length - cluster.quorum;
  const missing = silent(cluster, voting);
  const unseen = pulse.shards.flatMap((status, at) => (status ? [] : [at]));
  return (
    <section class="card" aria-label="Validators">
      <div class="bar">
        <h2>
          {voting.length} of {cluster.members.length} validators reachable
        </h2>
        <Pill tone={spare > 0 ? "good" : spare === 0 ? "wait" : "bad"}>
          {spare < 0 ? `${-spare} short of a quorum` : `Quorum, ${spare || "none"} to spare`}
        </Pill>
      </div>
      <ul class="validators">
        {cluster.members.map(({ name }, at) => {
          const label = `${name}: ${missing.includes(name) ? "not heard" : "reachable"}`;
          return (
            <li key={name} class={voting.includes(at + 1) ? "good" : "bad"} title={label} aria-label={label}>
              {at + 1}
            </li>
          );
        })}
      </ul>
      <p class="muted">
        Storing or opening a bid takes {cluster.quorum}.
        {cluster.shards > 1 && ` This is shard ${shard}, the weakest of ${cluster.shards}.`}
        {missing.length > 0 && ` Not heard: ${missing.join(", ")}.`}
        {unseen.length > 0 && ` There is no word from shard ${unseen.join(", ")}.`}
      </p>
    </section>
  );
}

export function Day(props: Props) {
  return (
    <div class="pair">
      <Stage {...props} />
      <Quorum {...props} />
    </div>
  );
}
