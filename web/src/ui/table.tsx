import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { number } from "./format.ts";

/** An auction may have 50,000 lots, and the page must not lay them all out. */
const PAGE_ROWS = 50;
const FEWEST_TO_SEARCH = 10;

export interface Column<T> {
  heading: string;
  cell(row: T): ComponentChildren;
  numeric?: boolean;
  /** Left out on a narrow screen. */
  minor?: boolean;
  /** For names, which may be long and must not push the other columns out of view. */
  wraps?: boolean;
}

interface View {
  query: string;
  wantedPage: number;
}

interface Props<T> {
  title: string;
  rows: T[];
  columns: Column<T>[];
  /** A word may be anywhere in the `text`, but must begin one of the `state`, or "sold" would find "Unsold". */
  search: { label: string; text(row: T): string; state?(row: T): string };
  /** Shown between the title and the rows. */
  children?: ComponentChildren;
  empty?: string;
  /** A table with this name finds its search and its page as it left them, until the page is reloaded. */
  keptAs?: string;
}

const kept = new Map<string | undefined, View>();

/** Letters that have no accent to drop, as people type them on a keyboard that lacks them. */
const PLAIN: Record<string, string> = { ø: "o", æ: "ae", œ: "oe", ß: "ss", ł: "l", đ: "d", ð: "d", þ: "th", ı: "i" };

/** So that "tromso" finds "Tromsø". */
const searchable = (text: string) =>
  text
    .toLowerCase()
    .normalize("NFD")
    .replace(/\p{M}/gu, "")
    .replace(/\P{ASCII}/gu, (letter) => PLAIN[letter] ?? letter);

const classOf = <T,>(column: Column<T>) =>
  (["numeric", "minor", "wraps"] as const).filter((name) => column[name]).join(" ");

/** A table that searches all of its rows, and shows a page of them. */
export function Table<T>({ title, rows, columns, search, children, empty = "There are none.", keptAs }: Props<T>) {
  const [{ query, wantedPage }, setView] = useState<View>(kept.get(keptAs) ?? { query: "", wantedPage: 0 });
  const show = (view: View) => {
    setView(view);
    if (keptAs !== undefined) {
      kept.set(keptAs, view);
    }
  };
  const setPage = (page: number) => show({ query, wantedPage: page });
  const words = searchable(query).split(/\s+/).filter(Boolean);
  const has = (row: T, word: string) =>
    searchable(search.text(row)).includes(word) ||
    ` ${searchable(search.state?.(row) ?? "").replace("(", "")}`.includes(` ${word}`);
  const found = rows.filter((row) => words.every((word) => has(row, word)));
  const lastPage = Math.max(0, Math.ceil(found.length / PAGE_ROWS) - 1);
  const page = Math.min(wantedPage, lastPage);
  const shown = found.slice(page * PAGE_ROWS, (page + 1) * PAGE_ROWS);
  return (
    <section class="card">
      <div class="bar">
        <h2>{title}</h2>
        {(rows.length >= FEWEST_TO_SEARCH || query) && (
          <input
            type="search"
            aria-label={search.label}
            placeholder={search.label}
            value={query}
            onInput={(event) => show({ query: event.currentTarget.value, wantedPage: 0 })}
          />
        )}
      </div>
      {children}
      {shown.length === 0 ? (
        <p class="muted">{rows.length === 0 ? empty : "Nothing matches."}</p>
      ) : (
        <div class="scroll">
          <table aria-label={title}>
            <thead>
              <tr>
                {columns.map((column) => (
                  <th key={column.heading} scope="col" class={classOf(column)}>
                    {column.heading}
                  </th>
                ))}
              </tr>
            </thead>
            <tbody>
              {shown.map((row, at) => (
                <tr key={at}>
                  {columns.map((column) => (
                    <td key={column.heading} class={classOf(column)}>
                      {column.cell(row)}
                    </td>
                  ))}
                </tr>
              ))}
            </tbody>
          </table>
        </div>
      )}
      {lastPage > 0 && (
        <nav class="bar pages" aria-label={`Pages of ${title}`}>
          <span class="muted" role="status">
            {number(page * PAGE_ROWS + 1)}–{number(page * PAGE_ROWS + shown.length)} of {number(found.length)}
          </span>
          <span class="buttons">
            <button type="button" disabled={page === 0} onClick={() => setPage(page - 1)}>
              Previous
            </button>
            <button type="button" disabled={page === lastPage} onClick={() => setPage(page + 1)}>
              Next
            </button>
          </span>
        </nav>
      )}
    </section>
  );
}
