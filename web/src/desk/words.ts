/** The desk's data, as text. */
import type { Reason } from "../client/index.ts";
import { count, money, number } from "../ui/format.ts";
import { cents, type Form, type Row } from "./api.ts";

/** A bid has no amount if it was sealed under another key, or by a program that only writes. */
export const amount = (text: string | undefined) => (text === undefined ? "Not readable" : money(cents(text)));

/** What a bid asks for: "1,840.50" for a whole lot, or "30 MW at 8.00". */
export const ask = (bid: { amount?: string; quantity?: number } | undefined) =>
  (bid?.quantity ? `${number(bid.quantity)} MW at ` : "") + amount(bid?.amount);

export const reason = (code: Reason) => code.replaceAll("_", " ");

/** What the library advises the command line's users, and how it is done here. */
const ADVICE: [string, string][] = [
  ["replace it with 'gavel bid replace' or 'gavel bid set'", "press Change beside it, or set your whole book"],
  ["replace it with 'gavel bid replace'", "press Change beside it"],
  ["use 'gavel bid replace' or 'gavel bid set'", "press Change beside the bid, or set your whole book"],
  ["a free line (--line)", "a free line: tick “Add a further bid”, or give a file the column line"],
  ["give the new amount with 'gavel bid place'", "give it as a new bid"],
  ["run 'gavel bid again'", "place the rest again"],
  ["'gavel bid list' shows", "the table shows"],
  ["--line", "line"],
  ["since the preview", "since the page showed them"],
];

/** The library's messages are clauses, which the command line puts after "gavel:". */
export const sentence = (clause: string) =>
  ADVICE.reduce((text, [there, here]) => text.replaceAll(there, here), clause).replace(
    /^(a|an|the|this|these|nothing|no|your?|its?|row|lot|line)\b/,
    (word) => word.charAt(0).toUpperCase() + word.slice(1),
  ) + (/\.$|\n/.test(clause) ? "" : ".");

/** One to a line, without repeats, and only the first few. */
export function lines(texts: string[], most = 5): string {
  const distinct = [...new Set(texts)];
  const more = distinct.length - most;
  return [...distinct.slice(0, most).map(sentence), ...(more > 0 ? [`And ${number(more)} more.`] : [])].join("\n");
}

/** "north, south and east", without repeats, and only the first few. */
export function names(all: string[], most = 8): string {
  const distinct = [...new Set(all)];
  const more = distinct.length > most ? [`${number(distinct.length - most)} more`] : [];
  return new Intl.ListFormat("en-GB").format([...distinct.slice(0, most), ...more]);
}

export const isNumbered = (line: string) => line.length < 32;

/** A line that follows from a reference has 32 hex digits, which say nothing to a reader. */
const place = ({ lot, line = "", reference }: Row) =>
  lot + (reference ? ` (${reference})` : line && line !== "1" && isNumbered(line) ? `, line ${line}` : "");

/** An instruction in a few words, with its amounts as they were given. */
export function describe({
  kind,
  rows,
  size,
  label,
}: Pick<Form, "kind" | "rows" | "label"> & { size: number }): string {
  if (label) {
    return label;
  }
  const only = size === 1 ? rows[0] : undefined;
  const offer = `${only?.quantity ? `${only.quantity} MW at ` : ""}${only?.amount}`;
  const lots =
    rows.length === size
      ? ` on ${names(
          rows.map(({ lot }) => lot),
          3,
        )}`
      : "";
  return {
    place: only ? `Bid ${offer} on ${place(only)}` : `Place ${count(size, "bid")}${lots}`,
    replace: only ? `Re-price ${place(only)} to ${offer}` : `Re-price ${count(size, "bid")}${lots}`,
    withdraw: only ? `Withdraw from ${place(only)}` : `Withdraw ${count(size, "bid")}${lots}`,
    book: `Set a book of ${count(size, "bid")}`,
    again: "Place the waiting bids again",
  }[kind];
}
