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
