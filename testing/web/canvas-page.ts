import type { BrowserContext, Page } from "playwright-core";
import { expect, onTestFinished } from "vitest";
import { pollValue } from "./client-fixtures.js";

const SEGMENTS_PER_STROKE = 8;

/** One tab of the canvas example, which closes with the current test. */
export class CanvasPage {
  drawnSegmentCount = 0;

  private constructor(readonly page: Page) {}

  static async open(profile: BrowserContext, url: string): Promise<CanvasPage> {
    const page = await profile.newPage();
    const errors: Error[] = [];
    page.on("pageerror", (error) => errors.push(error));
    onTestFinished(async () => {
      await page.close();
      expect(errors).toEqual([]);
    });
    await page.goto(url);
    return new CanvasPage(page);
  }

  async drawStroke(): Promise<void> {
    const { mouse } = this.page;
    const { x, y } = (await this.page.locator("canvas").boundingBox())!;
    const offset = 10 + (this.drawnSegmentCount % 450);
    await mouse.move(x + 10, y + offset);
    await mouse.down();
    await mouse.move(x + 700, y + 470 - offset, { steps: SEGMENTS_PER_STROKE });
    await mouse.up();
    this.drawnSegmentCount += SEGMENTS_PER_STROKE;
  }

  getText(id: "status" | "count" | "problem"): Promise<string | null> {
    return this.page.locator(`#${id}`).textContent();
  }

  async waitForStatus(status: string): Promise<void> {
    await pollValue(() => this.getText("status")).toBe(status);
  }

  getImage(): Promise<string> {
    return this.page
      .locator("canvas")
      .evaluate((canvas: HTMLCanvasElement) => canvas.toDataURL());
  }
}

/** Draws in every tab from before `action` starts until after it ends. */
export async function drawDuring(
  tabs: CanvasPage[],
  action: () => Promise<void>,
): Promise<void> {
  const drawStrokes = () => Promise.all(tabs.map((tab) => tab.drawStroke()));
  await drawStrokes();
  let finished = false;
  const result = action().finally(() => (finished = true));
  while (!finished) await drawStrokes();
  await result;
  await drawStrokes();
}

/**
 * Checks that `tabs` show the same drawing, with each of their segments once. It then closes them, so
 * that a fresh tab has that drawing only if `saved` was true.
 */
export async function expectSavedDrawing(
  tabs: CanvasPage[],
  openFreshTab: () => Promise<CanvasPage>,
): Promise<void> {
  const expectedCount = tabs.reduce(
    (sum, tab) => sum + tab.drawnSegmentCount,
    0,
  );
  const images = new Set<string>();
  const checkTab = async (tab: CanvasPage) => {
    await tab.waitForStatus("saved");
    await pollValue(() => tab.getText("count")).toBe(String(expectedCount));
    images.add(await tab.getImage());
    await tab.page.close();
  };
  await Promise.all(tabs.map(checkTab));
  await checkTab(await openFreshTab());
  expect(images.size).toBe(1);
}
