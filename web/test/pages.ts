/** What tests look for and do on a page. */
import type { Page } from "playwright-core";

export const PHONE = { viewport: { width: 360, height: 740 } };

export const see = (page: Page, text: string | RegExp) => page.getByText(text).first().waitFor();

export const row = (page: Page, ...texts: string[]) =>
  texts.reduce((rows, hasText) => rows.filter({ hasText }), page.getByRole("row"));

export const button = (page: Page, name: string | RegExp) => page.getByRole("button", { name, exact: true });
export const press = (page: Page, name: string | RegExp) => button(page, name).click();
export const change = (page: Page, lot: string) => press(page, new RegExp(`Change the bid .* on ${lot}`));
export const choice = (page: Page) => page.getByRole("combobox", { name: "Auction" });

export async function type(page: Page, lot: string, amount: string) {
  await page.getByLabel("Lot", { exact: true }).fill(lot);
  await page.getByLabel("Amount", { exact: true }).fill(amount);
  await press(page, "Preview");
}

export async function addFurther(page: Page, lot: string, amount: string) {
  await page.getByLabel("Lot", { exact: true }).fill(lot);
  await page.getByLabel("Amount", { exact: true }).fill(amount);
  await page.getByLabel("Add a further bid").check();
  await press(page, "Preview");
}

/** The instructions that the page shows as not sent yet. */
export const unsent = (page: Page, hasText = "") =>
  page.getByRole("list", { name: "Not sent yet" }).getByRole("listitem").filter({ hasText });

/** What the desk may be told that a file holds. */
export const [NEW_BIDS, NEW_AMOUNTS, WITHDRAWALS] = ["New bids", "New amounts for my bids", "Bids to withdraw"];

/** Chooses a file at the desk, which asks what it holds unless the account has no bids. */
export async function upload(page: Page, file: string, holds = NEW_BIDS) {
  await page.getByLabel("Drop a CSV").setInputFiles(file);
  const question = page.getByText("What is in");
  await question.or(page.getByLabel("Confirm")).or(page.getByText("Nothing was sent")).first().waitFor();
  if (await question.isVisible()) {
    await press(page, holds);
  }
}

/** Drops a file of CSV on the page, but on none of its fields. */
export const drop = (page: Page, name: string, ...lines: string[]) =>
  page.locator("h1").evaluate(
    (heading, { name, text }) => {
      const dataTransfer = new DataTransfer();
      dataTransfer.items.add(new File([text], name));
      heading.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
    },
    { name, text: lines.join("\n") },
  );

export async function replace(page: Page, lot: string, amount: string) {
  await change(page, lot);
  await page.getByLabel("New amount").fill(amount);
  await press(page, "Replace");
}

export async function withdraw(page: Page, lot: string) {
  await change(page, lot);
  await press(page, "Withdraw");
}

export const text = (page: Page) => page.locator("main").innerText();
