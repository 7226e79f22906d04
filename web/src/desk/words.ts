/** The desk's data, as text. */
import type { Reason } from "../client/index.ts";
import { money, number } from "../ui/format.ts";
import { cents } from "./api.ts";

/** A bid has no amount if it was sealed under another key, or by a program that only writes. */
export const amount = (text: string | undefined) => (text === undefined ? "Not readable" : money(cents(text)));

/** What a bid asks for: "1,840.50" for a whole lot, or "30 MW at 8.00". */
export const ask = (bid: { amount?: string; quantity?: number } | undefined) =>
  (bid?.quantity ? `${number(bid.quantity)} MW at ` : "") + amount(bid?.amount);

export const reason = (code: Reason) => code.replaceAll("_", " ");

/** The library's messages are clauses, which the command line puts after "gavel:". */
export const sentence = (clause: string) =>
  clause.replace(
    /^(a|an|the|this|these|nothing|no|your|its?|row|lot)\b/,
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
