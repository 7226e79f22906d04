/** What the trader must be told beside the table of its bids. */
import { count } from "../ui/format.ts";
import { Notice } from "../ui/parts.tsx";
import { type Caveats, lacksReceipt, type OwnBid } from "./api.ts";
import { names, sentence } from "./words.ts";

/** What has no receipt, in an auction that has not ended. */
export function Unconfirmed({ bids, bidding }: { bids: OwnBid[]; bidding: boolean }) {
  const due = bids.filter(lacksReceipt);
  if (due.length === 0) {
    return null;
  }
  return (
    <p class="muted">
      {due.some(({ change }) => change) && "A bid whose change is pending may still win at its old amount. "}
      {bidding
        ? "What has no receipt may or may not count. While the desk runs, it sends that again until the close."
        : "What has no receipt counts only if the validators had taken it before the close. The result will tell."}
    </p>
  );
}

export function FailedChanges({ bids }: { bids: OwnBid[] }) {
  const failed = bids.filter(({ change }) => change?.failed);
  return failed.length === 0 ? null : (
    <Notice tone="bad">
      {count(failed.length, "change")} did not take effect, on {names(failed.map(({ lot }) => lot))}. The table shows
      what stands.
    </Notice>
  );
}

/** In an outage the page says once, at its top, that it may be out of date. */
export function Warnings({ caveats: { doubt, alerts, notes }, outage }: { caveats: Caveats; outage: boolean }) {
  return (
    <>
      {alerts.map((alert) => (
        <Notice key={alert} tone="bad">
          {sentence(alert)}
        </Notice>
      ))}
      {doubt && !outage && <Notice tone="wait">Your bids may be out of date: {doubt}.</Notice>}
      {notes.map((note) => (
        <Notice key={note} tone="plain">
          {sentence(note)}
        </Notice>
      ))}
    </>
  );
}
