import "./board.css";
import { render } from "preact";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import type { AuctionInfo, Cluster } from "../client/index.ts";
import { asAmended } from "../client/terms.ts";
import { message } from "../ui/format.ts";
import { usePoll } from "../ui/hooks.ts";
import { Notice } from "../ui/parts.tsx";
import { AuctionPage, type AuctionProps, AuctionsPage } from "./auction.tsx";
import { ALL_AUCTIONS, auctionLink, parseLink } from "./links.ts";
import { LotPage } from "./lot.tsx";
import { IsOwn, OutOfDate, Trouble, useProved } from "./proved.tsx";
import { listingOf, openSource, type Pulse, pulseOf, type Source, serverOf, termsOf } from "./source.ts";

const PULSE_MS = 2_000;

/** The next to close, or else the last that did. */
function current(auctions: AuctionInfo[]): AuctionInfo | undefined {
  const byClose = auctions.toSorted((a, b) => Number(a.closeNs - b.closeNs));
  return (
    byClose.find(({ stage }) => stage !== "settled" && stage !== "cancelled") ??
    byClose.findLast(({ stage }) => stage === "settled")
  );
}

function Page({ source, pulse, link }: { source: Source; pulse: Pulse; link: string }) {
  const { auction: wanted, lot } = parseLink(link);
  const auctions = pulse.auctions ?? [];
  const auction = link === "" ? current(auctions) : auctions.find(({ id }) => id === wanted);
  useEffect(() => {
    // Otherwise the page would move on to the next auction just as this one's results came.
    if (link === "" && auction) {
      location.replace(auctionLink(auction.id));
    }
  }, [link, auction]);
  if (!auction) {
    return (
      <>
        {wanted && pulse.auctions && (
          <Notice tone="wait">
            {serverOf(source.cluster, pulse)
              ? "This validator lists no such auction."
              : "This cluster lists no such auction."}{" "}
            One from before a handover is on the boards of the validators that held it.
          </Notice>
        )}
        <AuctionsPage source={source} pulse={pulse} />
      </>
    );
  }
  return <Listed source={source} pulse={pulse} auction={auction} lot={lot} />;
}

/** Shows nothing of an auction until its name and close have proved to be those of the listing that its id hashes. */
function Listed({ lot, ...claimed }: Omit<AuctionProps, "listing"> & { lot: number | undefined }) {
  const { source, auction } = claimed;
  const { value: listing, error } = useProved(termsOf(auction), true, () => listingOf(source, auction));
  const amended = useMemo(() => listing && asAmended(listing, auction), [listing, auction.changes?.amendments]);
  if (!amended) {
    return <Trouble error={error} />;
  }
  const props = { ...claimed, listing: amended };
  return lot === undefined ? <AuctionPage key={auction.id} {...props} /> : <LotPage {...props} lot={lot} />;
}

function Trust({ cluster, server }: { cluster: Cluster; server: string | undefined }) {
  return server ? (
    <p>
      This page checks an auction's name, close and lots against its id, and its result and bids against the validators'
      signatures. It takes the word of {server} for which auctions there are, their stages and changes of capacity, the
      time and who is reachable. That validator also served the page and the keys that it checks with. For a board that
      trusts no single validator, run <code>gavel board</code> on your own machine.
    </p>
  ) : (
    <p>
      Your own machine serves this page. Listings, results and bids are checked against your cluster file. Which
      auctions there are, their stages and the time are the word of at least {cluster.overlap} validators, which is more
      than may lie.
    </p>
  );
}

function Board({ source }: { source: Source }) {
  const { cluster } = source;
  const { value: pulse, error } = usePoll(
    "pulse",
    useMemo(() => pulseOf(source), [source]),
    PULSE_MS,
  );
  const [link, setLink] = useState(location.hash);
  const main = useRef<HTMLElement>(null);
  useEffect(() => {
    const follow = () => {
      setLink(location.hash);
      main.current?.focus({ preventScroll: true });
      scrollTo(0, 0);
    };
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  const server = pulse && serverOf(cluster, pulse);

  // Until the first pulse says so, the address does: validators serve only HTTPS.
  const isOwn = pulse ? server === undefined : location.protocol === "http:";
  return (
    <>
      <header>
        <div class="bar">
          <a class="brand" href="/">
            Gavel <span>· {cluster.name}</span>
          </a>
          <a href={ALL_AUCTIONS}>All auctions</a>
        </div>
      </header>
      <main ref={main} tabIndex={-1}>
        {error !== undefined && (
          <Notice tone="wait">
            {isOwn
              ? `The page may be out of date: ${message(error)}.`
              : "This validator is not answering, so the page may be out of date. Any other has a board too."}
          </Notice>
        )}
        {error === undefined && pulse?.doubted && (
          <Notice tone="wait">No quorum has confirmed this page, so it may lack the exchange's latest orders.</Notice>
        )}
        <OutOfDate.Provider value={error !== undefined}>
          <IsOwn.Provider value={isOwn}>{pulse && <Page source={source} pulse={pulse} link={link} />}</IsOwn.Provider>
        </OutOfDate.Provider>
      </main>
      {pulse && (
        <footer class="stack">
          <Trust cluster={cluster} server={server} />
          <p>
            Cluster <code>{cluster.id}</code>
          </p>
        </footer>
      )}
    </>
  );
}

function Start() {
  const { value: source, error } = useProved("cluster", true, openSource);
  return source ? (
    <Board source={source} />
  ) : (
    <main>
      <Trouble error={error} />
    </main>
  );
}

render(<Start />, document.body);
